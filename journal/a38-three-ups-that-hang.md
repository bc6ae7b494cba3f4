# A38. On several machines, routes stopped five seconds after most of their shards' `up`s hung

**Fixed while one witness's `up` runs. Open if all hang.** It is what [A34](a34-a-lone-up-that-hangs.md)'s fix left. [A watchdog](watchdog.md) now ends the hang after 20 s.

**Showed.** With three `up`s of five stopped by SIGSTOP, no write was confirmed until they went on. Their shards and workers were well. Nothing was lost.

**Found by:** not recorded.

**Cause.** A shard told the other machines of its counts only through its own `up`, and answers only while they [hear of them](a2-lease.md). `52f117e` served on, and [lost writes](a14-a-frozen-up.md) by it.

**Fix.** If `up` leaves a count unanswered for 1.5 s, the shard does its work. It notes the count in its own data folder, so that `up` has missed none when it wakes, and tells every machine that `up` last named.
As before, a witness must note it, and none may know better.

`up` also stops a machine's servers once the seeds have disowned it, and a machine whose `up` hangs is apt to be replaced. So a machine refuses such a count if its cluster file gives the shard to another,
or if it has found another process at that address. One witness that refuses stops the shard until its `up` is back, where `up` itself would need two or three.

With real processes, three `up`s hung for 20 s, and the longest gap was 0.34 s, where `552bef5` had 15.7. With four it was 0.33 s. We also replaced a machine whose `up` hung, by restarting the rest with a new file. Its shard stopped, and none of 1,796 holds was lost.

**Cost.** A new call between machines. While any machine that answers has an older program, a shard whose `up` hangs stops as before. A count takes 1.5 s longer while `up` hangs.
Such a shard still answers, so a change of the cluster file that leaves it out is refused until its machine is stopped, as at `52f117e`.

**What is left.** If the `up` of every witness hangs, nobody can note a count. We tried letting any machine's note keep the lease. In a test the five witnesses hung, and a launcher's machine noted the counts.
Then the shard's machine went back and the launcher's was off, and the old disk passed for intact: a start cannot wait for every machine. The shards would have to be witnesses of each other, which we have not built.

An independent tester paused every machine's `up`, and saw a route stop at once, not after five seconds. By our reading that is [A19](a19-hidden-pause.md)'s rule: a shard answers no call until one other machine has answered it.

A route of one node still needs [a launcher whose `up` runs](u21-paused-ups.md), and since [U40](u40-only-frozen-machines-are-heard.md) for every call. We tried letting its node go on under the old word. In the simulator, with a clock that drifts, a hold for a minute then expired after 57 s.
A launcher would have to ask the other machines' clocks itself, which we have not built.

**Test.** `progress.TestAShardOfSeveralMachinesServesWhileItsUpHangs`, which was expected to fail, and `e2e.TestShardsWhoseUpsAreFrozenAnswerOnlyWhileAWitnessHearsThem`.
In `progress`: `TestAnUpThatWakesKnowsWhatItsShardToldTheOthers`, `TestAShardWhoseUpHangsStopsWhereItsUpWouldHaveStoppedIt` and `TestAShardThatIsDisownedCountsNoMoreUntilItsUpIsBack`.
`TestAShardServesWhileEveryWitnessHangs` and `e2e.TestARouteOfOneNodeServesWhileEveryLaunchersUpHangs` are expected to fail.
