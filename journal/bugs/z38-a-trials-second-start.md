# Z38. A trial that had run marked the original's records as lost

**Showed.** A stopped cluster's two databases were copied, and a trial ran on the copies. It was then started with the original's URLs. Every record there was marked, and the original waited for `accept-loss`.

**Found by** an independent tester, as a lead, and then on real processes.

**Cause.** `up` looks for the very store only at a restored folder's first start. Later the history decides, and an original that has not run since it was copied looks like the trial's own database, gone back.

**Fix.** A shard's entry has the [lineage](z9-a-trial-took-the-clients.md) that wrote it. A database that is behind, and last ran at that very address in another lineage, is refused and left as it is.

**Cost.** The entry has the member `lineage`, which an older program ignores and drops. So in a restored cluster, a database that goes back to what an older program wrote stays down until it is emptied, and does not refill by itself.
The original's database under another address is still taken for one that is behind.

**Test.** `e2e.TestATrialThatHasRunLeavesTheOriginalsDatabaseAlone`, which failed without the fix.
