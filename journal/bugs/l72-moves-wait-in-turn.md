# L72. A crew is moved too slowly from a machine that has lost shards and mail (open, fixed in part)

**Showed.** In the simulator's seed 1004519087706871 at `91e5a83`. All five workers were on one machine, which lost three shards, and its mail with the gateways and four machines. Every host sent 60 ms late.
The keeper began to move them after 2.4 s, two at a time, and the leader last. The leader's successor got no mail through to it, and waited. Then a shard restarted, and [three leaders followed one another](l5-calls-in-a-row.md).
The write had waited 5.5 s when the seed ended, the last 2.9 s of them after that restart.

A story of this was worse than the seed. With nothing slow and no restart, but no mail between that machine and any other launcher's, a write took 7.5 to 8.3 s. It took 6.9 to 7.4 s at `552bef5`.
A soak does not count all of that, since it owes a route nothing while most of its workers have bad mail.

**Found by** a soak.

**Cause.** Three waits of 2.4 s came in a row. The keeper takes one to find that the workers cannot reach healthy shards. It starts two successors, and each [waited for a handover](../../internal/worker/handover.go) from a worker that could not hear it.
The third, which the majority needs, is started only when one of those has claimed, and waited as long again.

The keeper already spared a group that is down both the turns and the handovers. But this one did not look down. Followers answer heartbeats without their shards, and no call reached the leader, so it went on saying that it served.

**Fix.** The keeper [tells a successor not to wait](../../internal/keeper/worker.go) for a node that is stalled, if its shard answers the keeper and not its worker. Such a node stops at once when it hears its successor,
so no handover is cut short, and no worker that [alone knows of a write](l60-the-last-to-know-made-room.md) is relieved that would not have been. The message is one that every worker knows. Safety rests on the claim, as before.

| wait for a write, in 60 seeds | before | now | in a trial: no turns either |
|---|---|---|---|
| successors unheard | 6.8 to 8.4 s, 60 late | 2.1 to 3.4 s | 2.0 to 3.2 s |
| and every host 60 ms late | 10.1 to 12.2 s, 60 late | 4.4 to 6.5 s, 42 late | 3.9 to 5.4 s, 18 late |
| successors heard | 2.4 to 3.2 s | the same | the same |
| and every host 60 ms late | 3.4 to 4.7 s | the same | the same |
| and the leader's shard restarts after 3 s | 5.0 to 8.7 s, 57 late | 5.0 to 8.5 s, 58 late | 4.8 to 8.4 s, 55 late |

**What is left** needs the slow network. The first wait takes half of the five seconds, and the moves and an election take the rest. In the trial, the keeper started all moves at once if fewer than a majority could vote.
That mended neither story, and in a shared crew it would take a majority from the other routes too, so we left it out. An earlier trial had every successor wait only 0.3 s, which would cut sound handovers short.

Since the keeper [relays calls](a130-only-the-keeper-hears-the-workers.md), the last row is 2.9 to 7.5 s, with only a few of the 60 seeds late. Its test now tries up to 200.

[Later changes](../decisions/echoes.md#waits-that-came-in-turn) left 3 of 1,000 seeds late in the second row, and 42 in the last.

After the fix of [U40](u40-only-frozen-machines-are-heard.md), none of 300 seeds of the last row was late. That is only a matter of the moment: with the restart anywhere from 0.5 to 3.5 s, 87 of 500 are.
[One deadline for each crew](../decisions/one-deadline.md) did not help.

**Cost.** A successor that is told so asks no more. If its first request was lost, the old worker keeps its place until it learns of the claim or its life ends, as it did when all were lost.

**Test.** `sim.TestACrewIsMovedInTimeFromAMachineThatHearsNoSuccessor` and `sim.TestACrewIsMovedInTimeFromThatMachineOnASlowNetwork`. `sim.TestACrewIsMovedInTimeAcrossARestartOfAShard`, which was expected to fail, now passes. For what is left, `sim.TestACrewIsMovedInTimeWheneverAShardRestarts`, which is expected to fail.
