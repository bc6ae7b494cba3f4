# A38. On several machines, routes stopped five seconds after most of their shards' `up`s hung

**Fixed, but for a large cluster in which every `up` of a shard's circle hangs, and for [TT6](tt6-the-last-up-has-no-deputy.md).** It is what [A34](a34-a-lone-up-that-hangs.md)'s fix left. [A watchdog](../decisions/watchdog.md) now ends the hang after 20 s.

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

**If the `up` of every witness hangs,** nobody could note a count or answer a look. We tried letting any machine's note keep the lease, and an old disk then passed for intact: a start cannot wait for every machine.
Now each seed's first shard is its machine's [deputy](../../internal/daemon/witness/deputy.go). It acts only while no `up` notes its own counts. It answers from the data folder, and saves counts and steps in `progress.deputy`, which `up` reads before it testifies.
It follows only the run that the folder has as a shard's last, so it lets no disk in and serves no shard that has been replaced. With all five `up`s stopped for 20 s, the longest gap was 2.6 s.
Meanwhile every look is a call, and every step replaces a file.

**A route of one node** needs [its launcher's word on the clock](u21-paused-ups.md), which only `up` could get. We tried letting its node go on under the old word, and in the simulator a hold for a minute then expired after 57 s.
A launcher whose `up` hangs now [asks the chiefs' clocks itself](../../internal/daemon/timecheck/standin.go). That costs a call every 30 s, to learn who they are.

**What is left.** Only an `up` takes [a census](../decisions/census.md), or tells the time. So a large cluster stops if every `up` of a shard's circle hangs, and a route of one node if nearly every chief's does. Deputies could do both, which we have not built.

**Test.** `progress.TestAShardOfSeveralMachinesServesWhileItsUpHangs`, which was expected to fail, and `e2e.TestShardsWhoseUpsAreFrozenAnswerOnlyWhileAWitnessHearsThem`.
In `progress`: `TestAnUpThatWakesKnowsWhatItsShardToldTheOthers`, `TestAShardWhoseUpHangsStopsWhereItsUpWouldHaveStoppedIt` and `TestAShardThatIsDisownedCountsNoMoreUntilItsUpIsBack`.
Also `TestAShardServesWhileEveryWitnessHangs` and `e2e.TestARouteOfOneNodeServesWhileEveryLaunchersUpHangs`. `progress.TestACensusIsTakenWhileEveryUpOfTheCircleHangs` is expected to fail.
