# N3. Most disks lose their last second, and the workers go too

**Fixed** where a data folder that saved the write's step is whole. **Open** where all of those lose it too: see [what is left](../decisions/steps.md#what-is-left).

**Showed.** A PostgreSQL primary and all of Mayfly were killed together, and a copy that lagged by 0.1 s was promoted under the standby's name. All six routes sold on, and 56 holds of 1,488 were lost.

**Found by** the first search of `52f117e`. A model tester later sold a seat twice on a single machine, whose data folder was whole.

**Cause.** A shard's count was as a rule up to a second old, its witnesses saved it a second later still, and the [workers](a4-worker-forgot-its-record.md) who knew better are gone. It is the same if they reach the end of their lifetimes before the shards are back.

**Fix.** A shard answers only once its witnesses have [saved a step](../decisions/steps.md) that it stored after the write. A disk that lacks the write is then behind, and a route with three such disks waits for the right ones.

We had argued that no fix was possible, since a witness "would only be one more disk that must not lose it". But in the failover that showed the bug, every data folder was whole.

A step does not say which records were written. So a disk that was put back just after a stand-in had refilled a record kept its own old one. A stand-in's step now first reads the unlisted records that it covers.
If one is intact, it waits until a count that lists it has been saved. That costs a refilling shard a count for each such step: `progress.TestTheFirstDiskReturnsJustAfterItsStandInHasRefilled`.

**What is left.** If every machine loses the step, the bytes are those of a power cut just before the write, and the faults have stopped, so the route must serve.
If only those that saved it do, another could have known. Above twelve machines, [a census](../decisions/census.md) now tells each of all but the last steps. A model tester pointed out that the argument does not cover a machine that was well, and was just not told.
So a step now goes to four witnesses in place of three, which on five machines is all of them: `progress.TestAnySeedThatKeepsItsFolderKnowsOfTheLastStep`. That costs a third more datagrams and saves, which we have not measured. It has not been staged on real processes.
An answer still waits for only one. To wait for every machine that is prompt, or to take one more census after each last step, would narrow it further at a cost to every write. We have tried neither.

**A gateway that is well.** [A review of the proof](../decisions/two-assumptions.md#the-review) found that the gateway which answered the write has a trace, and is not asked before the route serves again.
Its machine is asked, when each disk is judged. But it heard of a mark only in the next call's round, so after a quiet shard's last write it knew nothing for up to two seconds.

| option | verdict |
|---|---|
| A leader that follows a rejoin asks the gateways | It knows none, and they may be silent. It would wait out a timer after every power cut, for a route that then only stops. |
| Gateways remind a silent route often | Each would send thousands of reminders through every outage, and a reminder still races the first call. |
| Marks travel with the answers, through workers to the gateway | 12 bytes for each of three records in every reply, and `up` must ask its gateways. |
| **Tell the gateways' machines with the savers** | Chosen on up to twelve machines. It costs them a datagram and a shared sync, and no answer waits. The disk is then found behind before it serves. |
| **One more round, 100 ms after a last mark** | Chosen at every size, for every machine. A busy shard never takes one. |

So the review's case is closed on up to twelve machines, unless that one datagram is lost and the power fails before the next. Above twelve it is narrowed from two seconds to about 0.2: each shard would otherwise tell every gateway of each mark.
Tests: `witness.TestAGatewaysMachineKnowsOfEachWriteThatItHasAnswered` and `rollback.TestEveryMachineSoonHearsOfTheLastMark`, each with a guard.

**Cost.** Two more syncs in a row before each answer, and two more round trips to PostgreSQL: see [the numbers](../decisions/steps.md#cost).

**Test.** `e2e.TestARouteWhoseDisksLoseTheirLastWriteWaitsForThem`, `progress.TestADiskThatLacksOneConfirmedWriteIsBehind` and `sim.TestAMajorityGoesBackAndItsWorkersDie`.
The tester's script passes. So does the same on five machines, where three lose their shard's folder or their whole data folder. The last sold the seat twice before.
