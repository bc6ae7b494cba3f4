# G4. A follower skipped the start of a log that had begun again, and was not told

**Showed.** A route was deleted and made again between two of a follower's calls. It was shown `old1 old2 old3 new4`, and no error. The same
happened after an accepted loss, which like a restore keeps the route's ID.

**Found by** the first search of `52f117e`.

**Cause.** A follower carried only an index from one page to the next.

**Fix.** The library keeps to one group ID, and a page has a `route_id` that the Go client compares. Both also [read each page](../../internal/base/trail/trail.go) from the last entry
that they saw, and stop with `ErrRewound` unless it is still there. That needs no clock, no new format, and no knowledge of why the log went back.

**Cost.** A follower makes two calls for each page: one that waits, and a read. So it hears of a write one read later. A follower that speaks HTTP itself, or that saves
its place between runs, must make the same comparison, as docs/reference/booking-api.md says.

**Test.** `trail.TestAFollowerSkipsNothingInSilence`, `e2e.TestAFollowerOfARouteThatIsMadeAgainSkipsNothingInSilence` and
`e2e.TestAfterAnAcceptedLossOldNamesLeadNowhereAndFollowersAreTold`.
