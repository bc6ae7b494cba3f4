# M10. A leader and a gateway that were frozen together stamped a hold too early

**Showed.** In the simulator. It is [M4](m4-a-frozen-machine-stamped-late.md), but the gateway has a machine of its own, which is frozen for the same 30 s and hides that too. A hold was stamped 30 s before it began.

**Found by:** not recorded.

**Cause.** The leader let a request from another machine pass, since that machine's clock would give a freeze away. This one did not.

**Fix.** M4's test of the courier's machine is gone. Every call [waits](../../internal/node/clockwait.go) until a quorum of clocks has been read since it came, unless the time rests on one machine. Five things came with that:

- Answers from before the freeze could still arrive after the new ones, and set the time back by 30 s, in M4's case too. A reading that has been overtaken no longer counts. If a peer is well ahead, the call waits until the new readings tell the time by themselves.
- A leader with too few readings waits too, since the ones on their way may be from before the freeze.
- A quorum of nodes may be on the two frozen machines. So while the new readings are from fewer machines than the old, and than a quorum, the rest are given 300 ms. If they stay silent, see [U40](u40-only-frozen-machines-are-heard.md).
- To spare the mail, a round goes only to the peers that last answered first, as many as make a quorum of machines. It goes to all if they take 80 ms more than the mail does, or do not settle the time.
  Only peers that have answered this leader are chosen: a first form asked the leader that had just handed over, and `TestBound/handover` failed.
- The wait counts for the watchdog. Without that, a leader that heard no peer resigned later, and M5's test missed its five seconds. It does not count once a quorum has answered:
  in seed 1923, leader after leader resigned while it waited for the only other machine, whose node was rejoining.

**Why the commit's own round will not do.** A proposed entry may be committed whatever the leader learns next, so its write cannot be truly refused or stamped again. A follower cannot tell its stamp from that of a late letter, and one that declined by
its own clock would stop a bare majority if that clock were wrong. Reads send no mail to followers at all. Nothing of that kind was built.

**Cost.** None on a lone machine. On several, and on Lambda, every call takes a round trip and a millisecond more, and four letters unless it shares a round with others, or eight if its route is on two machines.
In the simulator, quiet routes with 40 writes and 40 reads took 1,060 letters for 745, and a write 21 ms for 18. Asking every peer took 1,470. **So mailbox servers that were sized for the old mail have less room.**
The first call after a chosen peer has stopped waits 80 ms. If too few peers answer, or their clocks are tied, a call waits up to 1.5 s, a read too. The figures in runs-on-many-machines.md are from before.

That narrows the room for [O7](o7-restart-of-a-busy-machine.md) and [O10](o10-long-stop-of-the-mail.md). [U50](u50-asking-the-time-in-slow-mail.md) took back some of it, and changed these waits.

On five real machines that shared four cores, we ran the old program and the new once each, with three storms that killed 30% of the workers and a kill of every mailbox server. No promise was broken.

| | cores busy, old and new | a write through every gateway after a storm | after the mailbox servers' kill |
|---|---|---|---|
| 30 routes, 300 customers a second | 43 to 67%, 50 to 69% | within 0.6 s, both | 0.9 s, 0.7 s |
| 90 routes, 120 customers a second | 59 to 81%, 57 to 75% | within 1.9 s, 1.8 s | 3.2 s, 4.1 s |

The new program answered 7% and 12% fewer requests in those runs, whose load is random. Latency was not measured.

A hidden freeze was staged on five real machines, with a `time.Now` that leaves 6 s out on two of them. All were stopped for that long, and those two woke 100 ms before the rest. Of 20 holds through the gateway of one, `552bef5` stamped 3 about 6 s early,
and the fix none. A write, one at a time, took 4.1 ms at the median before and 6.8 ms after, beside other work. That was one run of each.

**Other tests.** The simulator sets a busy cluster's capacity as a multiple of what its load needs. So the extra mail also raised the capacity, which is why an earlier trial hid O7 and O10. Since U50 the rounds do not count as load, and those tests have their old capacity on their old machines.
O12's passes on one machine only. The one with cores to spare runs both ways.
In the story *memo outlives its worker*, the extra heartbeat gave a follower its first snapshot before the disks were lost, so its memo showed a gap, and the route stopped. The story now holds that copy back.
In 13 stories or more, a leader that was cut off from its peers held the call here, so the story no longer reached its guard. Each story but those of clocks is now played on one clock as well, and so is the test of an old disk near a paused leader's term.
K5's test could make its second cut after the healing, when a write was quick, and now waits for it.

With an earlier form of the fix, seed 1181 missed the five seconds under faults that stay. Two shards' restarts came to light only after those began, two workers were moved, and there was no leader from 1.2 s to 4.6 s. The wait for the time
had no part that we could see. The seed has run otherwise since, and that delay was not mended.

**Test.** `sim.TestTwoFrozenMachinesStampNothingLate`, `node.TestLettersFromBeforeAHiddenFreezeSetNoTime` and `TestAQuorumOfNodesOnTwoFrozenMachinesConfirmsNoTime`. `sim.TestACallAsksOnlyAQuorumTheTime` bounds the cost.
