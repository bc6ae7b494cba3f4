# L3. One dead or full shard, and a restart of others, stops routes until an operator acts

**Fixed [on 6 to 64 machines](../decisions/marks.md), and [where only shards' processes restart](#shards-that-crash-on-machines-that-run-on) beside one dead shard. On five it is open by default.** An operator can now [trust the disks](../decisions/trust-disks.md), at the time or beforehand.

**Showed.** After a power cut, four machines of five came back. No route answered in 30 s. It is the same if the fifth is up with no room at all, and if one shard restarts while two are dead.

**Found by** the first search of `52f117e`.

**Cause.** With fewer than three trusted records, a rejoin must read all five, and each must store a new term.

**Fix.** None is possible for a power cut of five machines. Take two histories of a route on the machines A to E, which are the same up to some moment.

1. All five lose power at that moment. A, B, C and D come back.
2. C and D lose power at that moment. A, B and E sell a seat, as promise 5 says they must. Then they lose power too. C and D come back, and so do A and B, from snapshots of that moment, as promise 1 allows.

The four machines hold the same bytes in both, and no process is left. Whatever they answer in the first they answer in the second, where it sells the seat again. That is so for any protocol.
Witnesses do not help: those on A and B have gone back too, and those on C and D heard nothing. One on a sixth machine may have lost power with C and D. If it stayed up, the sale may have come [between two counts](n3-the-last-second.md).

We let four records of five suffice. The route then came back in the first history, and in the second the simulator found a committed entry lost. These were thought through too:

- *Trust a disk whose count the witnesses confirm.* It may still lack its [last second](n3-the-last-second.md), which is harmless today on two disks.
- *Trust a record whose worker finds it as it left it.* That worker may be a zombie, and the disk may have lost just what its successor wrote.
- *Let a full disk be a witness without storing the term.* It may have room a moment later, and its node then acknowledges in the old term. That holds even if its record is suspect, since its own rejoin may have read the others already and lack only its last write.
- *Have four nodes store each write.* Then a route stops with two down. If it falls back to three, that is the second history again.

A planned stop is another matter, since shards could agree on their last state before they go. That would be a new protocol, it would not help after a power cut, and we have not built it.
A mark on the disk that says "stopped cleanly" would not do: a snapshot taken during the stop has it too.

A second reader found the argument sound, and no small fix for the other cases. A restart beside two dead machines has the same pair of histories: the one that restarts may have sold a seat with those two, and then gone back.
Beside one dead machine, a rolling restart that waits for each shard to catch up leaves three trusted records, and goes on. And a shard already keeps a file that it gives up for room, so the full case takes another program that goes on filling the disk.

A wrong answer is worse than a wait. `mayfly status` and the runbook now name the way out, which is to make room, or to start an empty machine in the dead one's place. A full disk with a few MB left [no longer counts](s5-full-disk-and-a-restart.md).

**Cost.** None.

**Test.** `sim.TestARestartBesideADeadShard`, which is expected to fail, and then takes the way out; `sim.TestFourDisksCannotTellAPowerCutFromALostBooking`, which plays the second history; `admin.TestSuspectsThatWaitForAShardNameTheWayOut`.

## Shards that crash on machines that run on

**Found by** a model tester, as RE2 with `STORY=shards`. One machine of five died, and later two shards' processes were killed together. No route wrote in 40 s.

The two histories above need every process to be gone. Here the machines' `up` has run throughout, so its memory can tell them apart.

| what might prove the disks whole | verdict |
|---|---|
| A worker that finds its record as it left it | Still unsound: it may be a zombie. It also fails when workers are replaced. |
| The [steps](../decisions/steps.md) in the data folders of the machines that answer | A step is saved at home and on one other machine, which may be the dead one. The home folder may go back with the disk. |
| The same, if the dead shard's machine answers too | Two machines that go back together may have been each other's only witness. It would not cover a dead machine either. |
| `up`'s own memory of the counts | It is a second behind. To tell it of each step would make answers wait for an `up` that hangs. |
| Keep the boot if the disk has its last step | No rejoin at all, but one mistake in that proof would lose a write after any crash. |
| **Each step goes into a file in memory, which `up` holds** | Chosen. [The manual](../../docs/internals/rollbacks.md#a-shard-that-crashes-on-a-machine-that-runs-on) has the rule. |

Two whole records are demanded of each quorum, where one would do if the proof held against every fault. It rests on a disk that has a step having all that came before, and promise 1 lets records be lost in any way.
So a crash beside two dead shards still waits, and so does a route of three nodes. A write is lost only if two shards of its quorum both go back in a way that memory does not show, while the third is silent. Two machines that are resumed from snapshots without the hypervisor's word are such a case, and one is enough for N4.

The script's routes now write after 2.0 s. Its default story is the power cut, and still waits. Steps do not change that proof: in the second history A, B and E saved each other's, A and B go back with their folders, and E is dead.

**Cost.** One write to memory for each step, one small value in the store after each crash, and up to four reads in a rejoin that lacks one record for 0.3 s.

**Tests.** Four in `sim/streaks_test.go`, `progress.TestOnlyADiskThatHasLostNothingKeepsItsStreak` and `e2e.TestShardsThatCrashBesideADeadMachineNeedNoOperator`, with eight guards.
