# S19. A PostgreSQL that took 0.6 s for a round trip stopped its shard

**Found by** the model that built [steps](../decisions/steps.md#cost), when it measured their cost. In 12 s, one client made 1 write at 0.6 s and none at 1.2 s. Before steps it made 18 and 9.

**Cause.** A write's answer waits for a step, which is taken once the write has ended. On PostgreSQL a step is [a read and a bid](../../internal/shard/stamp.go). That makes three round trips in a row, and the caller waits 1.875 s.

**Fix.** The shard tells the caller every 0.75 s that the store is done and the answer is held, and each such word gives the call its time again. No answer leaves any sooner, so steps are as safe as before.
A shard that hangs says nothing, and one whose step has stalled stops saying so. The first is given up as early as ever.

That alone was not enough. These are single runs of [TH2](th2-slow-syncs-stop-a-shard.md)'s script, as holds decided in 40 s:

| | syncs of 0.6 s | 0.8 s | only the folder, 2 s |
|---|--:|--:|--:|
| before | 1 of 5 | 0 of 5 | 1 of 5 |
| callers wait | 9 of 10 | 3 of 6 | 5 of 7 |
| and a probe waits only for claims, so that keepers move no workers | 13 of 13 | 1 of 5 | 13 of 13 |
| and workers measure a shard by its held answers | 11 of 11 | 10 of 10 | 17 of 17 |

A worker had taken no call for longer than 1.5 s, and its empty probes, which need no step, then brought that down to 2 ms. Elections timed by that spoilt each other.

**Cost.** A new message in the store's protocol. A slow store still costs three calls for one: with syncs of 0.8 s a hold takes 3.7 s, where `6a125c19` took 1.3.
After a kill of every worker there, the first hold came after 19 s, against 21. In that minute the route still changed its leader twice more.

| option | what stands against it |
|---|---|
| Drop the step's read | It finds a database that has gone back under its boot. And two round trips still outlast a caller from 0.94 s each. |
| Take the step while the write is under way, on another connection | The step may land first. A disk could then have the step and lack the write, and pass for whole. |
| Have callers wait three times as long | A shard that hangs is given up that much later, and an election's calls take three times as long as promised. |
| Send the step behind the write, in the same round trip | It would be faster, but the folder's sync still follows, so two slow calls would outlast a caller. |

**Tests.** `remote.TestACallWaitsWhileItsShardHoldsTheAnswer`, `shard.TestACallerHearsInEachTimeoutThatItsAnswerIsHeld`, `progress.TestAWriteToASlowDatabaseIsAnsweredWhileItsCallerWaits`,
`tally.TestAProbeWaitsForNoWrite` and `worker.TestAShardThatHoldsItsAnswersIsMeasuredByThose`.

**Fixed at the root.** [Each transaction now stores its own step](../decisions/witness-core.md#postgresql). With the server 50 ms away, the median hold went from 173, 170 and 169 ms to 60 in each of three runs.
`witness.TestASlowDatabaseCostsAWriteOnlyOneRoundTrip` is an ordinary test, on a store that marks its transactions.
