# L73. A page of the log that spanned a leap of the index was fetched a table at a time

**Showed.** Seed 1186 of `sim.TestSeedsWithErrands`, once changes to the nodes had given it another course. The leader's shard took 0.13 s a call, and a page had no answer after 5 s.

**Cause.** A page that misses fetches ahead, up to its first index plus its limit. Beyond a leap, as after any restore, no table was within that. Gaps in the indexes cut it short too.

**Fix.** It fetches ahead from where the page has come to, by as many decisions as it still lacks.
That also brought one case of [L5](l5-calls-in-a-row.md) within its time, so `sim.TestAPageOfTheHistoryOutlastsItsLeaderOnASlowStore` is now an ordinary test.

**Test.** `rsm.TestAPageThatSpansALeapIsFetchedSideBySide`.
