# L73. A page of the log that spanned a leap of the index was fetched a table at a time

**Showed.** Seed 1186 of `sim.TestSeedsWithErrands`, once changes to the nodes had given it another course. The leader's shard took 0.13 s a call, and a page had no answer after 5 s.

**Cause.** A page that misses fetches ahead, up to its first index plus its limit. Beyond a leap, as after any restore, no table was within that.

**Fix.** It fetches ahead from where the page has come to, by as many decisions as it still lacks.

**What failed.** We first did so for every page, since ordinary gaps cut the fetches short too. That brought one case of [L5](l5-calls-in-a-row.md) within its time. But it gave two other runs a course that failed:
seed 322 of `sim.TestSeedsWithErrands` ran out of events, and in seed 11 of `rsm.TestStateAgreesWithModelThroughFaults` the leader kept 47,259 items to another node's 2,647.
So for a time it did so only beyond a leap. [XB5](xb5-deleted-ranges-fill-a-group.md) has the cause, and with that fixed the exception has gone.

**Test.** `rsm.TestAPageThatSpansALeapIsFetchedSideBySide`.
