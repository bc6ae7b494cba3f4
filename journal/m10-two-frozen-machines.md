# M10. A leader and a gateway that are frozen together stamp a hold too early

**Open.** A fix is built, as [a patch](m10-two-frozen-machines.patch), and is not in, because its checks were not finished.

**Showed.** In the simulator. It is [M4](m4-a-frozen-machine-stamped-late.md), but the gateway has a machine of its own, which is frozen for the same 30 s and hides that too. A hold was stamped 30 s before it began.
A test of the clock alone shows that M4's fix has a hole as well: answers from before the freeze, which come after the new ones, set the time back by 30 s.

**Cause.** The leader lets a request from another machine pass, since that machine's clock would give a freeze away. This one does not. And a reading counts even if a newer one has overtaken it.

**Why the commit's own round will not do.** A proposed entry may be committed whatever the leader learns next, so its write cannot be truly refused or stamped again. A follower cannot tell its stamp from that of a late letter, and one that declined by
its own clock would stop a bare majority if that clock were wrong. Reads send no mail to followers at all. Nothing of that kind was built.

**The patch.** Every call waits until a quorum of clocks has been read since it came, unless the time rests on one machine. Overtaken readings do not count. If a peer is well ahead, the new readings must tell the time by themselves.
Both tests pass with it. It also mends what the wait broke:

| what failed | why | in the patch |
|---|---|---|
| O7's and O10's tests showed no bug | their capacity is a multiple of what the load needs, so more mail meant more capacity | they run on one machine, and show their bugs again |
| the story *memo outlives its worker* | the extra heartbeat gave a follower its first snapshot, so its memo showed a gap | the story holds that copy back |
| K5's test | after a quick write, its second cut came after the healing | it waits for the cut |
| M5's test | the watchdog did not count the wait, so a leader that heard no peer stayed too long | it counts |
| seeds 1923 and 2429 | then leader after leader resigned, while a majority on one machine waited for another machine | it does not count once a quorum has answered |
| 13 guards were not missed | in their stories a leader is cut off, and held the call before it reached the guard | stories are also played on one clock, and all 13 are missed again |

An early form also missed the five seconds in seed 1181, with no leader from 1.2 s to 4.6 s while two nodes rejoined and two workers were moved. The wait had no part that we could see, and that delay was not mended.

**Checked.** Before the fixes of L40 and L41, which reshuffle the seeds: the whole `sim` package with its 4,000 seeds, the stories on one clock, and 98 guards. After them: the 4,000 seeds, the stories, and the tests of O7, O10, K5 and freezes. All passed.

**Left to do.** The rest of the `sim` package on the present code, the other guards (34 use the simulator or `node`, and any may be masked as those 13 were), `e2e`, the race detector, and any run with real processes.

**Cost.** None now. With the patch, none on a lone machine. On several, and on Lambda, each call takes a round trip and a millisecond more, and up to eight letters. That about doubles the mail of many quiet routes: in the simulator, from 755 letters to 1,470 for 40 writes.
If too few clocks answer, a call waits up to 1.5 s. Asking only as many peers as make a quorum would halve the extra mail, and was not built.

**Test.** `sim.TestTwoFrozenMachinesStampNothingLate` and `node.TestLettersFromBeforeAHiddenFreezeSetNoTime`, which are expected to fail.
