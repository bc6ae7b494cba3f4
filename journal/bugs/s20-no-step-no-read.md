# S20. A shard that could save no step answered no read

**Found by** the model that built [steps](../decisions/steps.md#cost), as one of their costs. Such shards used to answer reads.

**Cause.** A read waits for a step that covers every write which it may have seen. After a restart that is always a new step, since the last run may have left writes that no witness has heard of. Two faults hold that step up for as long as they last:

- The machine's data folder cannot be written, and each step must be saved there.
- The shard has restarted with no room for a count, and a run takes no step before its first count.

**Fix.** Reads still wait, and the step is now saved in both cases.

- A shard whose folder refuses a step gives it to its `up`. That remembers it, and has two other seeds save it, or else tries the file `progress`.
  A disk is judged either by an `up` that has stayed up, or after a wait for every seed. So the step is heard of, and still has two copies.
- A full disk keeps its last room for steps, and for the two counts that begin a run.
- Another program may take even that, just after a write. Once steps have stalled, for 3.75 s, the shard answers tests of claims, and reads of the partitions that have no unwitnessed write.
  The rest wait for room, as does any that shares one of 4,096 hashes with those: `shard.TestAShardThatHasStalledAnswersWhatShowsNoUnwitnessedWrite`.

**Cost.** Each write hashes its partition's name. With such a folder, each step takes five calls. A single machine whose folder takes no write at all still stops, as it did before steps, since nothing can witness its counts.

Each of these smaller changes is unsafe:

| option | what stands against it |
|---|---|
| Let reads pass | A rejoin takes a term that it reads as stored, and the disk could still lose that unseen. |
| Let any other witness stand in for the folder | Only the shard's own folder is always heard when its disk is judged. A single machine has no other. |
| Let a run's first reads pass if the disk has the step that witnesses saved | A write may have landed after that step. |
| Take steps before the first count | That [put whole disks behind](../decisions/steps.md#wrong-turns). |

**Tests.** `progress.TestAShardAnswersWhileItsDataFolderTakesNoStep`, `progress.TestAShardThatRestartsWithNoRoomForACountAnswersReads` and `diskstore.TestAFullDiskTakesStepsAndARunsFirstCountsLongestOfAll`.
The read of an unwitnessed write is still open. To answer it would show a write that the disk could yet lose unseen, and without its store a call may wait. `progress.TestAShardWithNoRoomForAStepAnswersReads` is expected to fail.

## Room that no other program can take: tried, and not kept

Before each frame, the store made sure that its log file had 64 KB allocated beyond it, by `fallocate` with `FALLOC_FL_KEEP_SIZE`, a megabyte at a time. A step could use that room on a disk with none free.

| | as it is | the attempt |
|---|---|---|
| A step after another program has taken every byte, on the tests' disk | refused | taken |
| The same after a restart | refused | refused, since cutting off a torn frame gives the room back |
| Median of 6,000 synced writes on ext4, in three runs | 0.44 to 0.48 ms | 0.40 to 0.48 ms |
| The store's tests | pass | two that bound its room fail, since each finished log file keeps what it had not used |

To finish it, the store would have to give that room back at each rotation, have the next file's before it rotates, and clear a torn frame without truncating. That changes recovery and every commit.
It would still do nothing on a file system that cannot hold room, nor for a single machine's folder. All that it wins is reads of the last records written, on one shard, while another program takes even the reserve that the store gives up. We judged the risk to be greater.

**On a shard's own disk it is fixed.** [The step is in the write's own commit](../decisions/marks.md), so a write that has landed has it: `witness.TestAWriteThatHasLandedOnADiskHasItsStep`.
On PostgreSQL that holds too. But a write that fails there leaves a hole among the steps, and a read of its record waits until there is room to make up for that. The test now stages both.

We weighed letting reads pass a step whose transaction has surely been rolled back. But a server that has no room to make up for a step has none for the shard's next count either, since both update rows that exist. The lease then lapses within five seconds, and the shard answers nothing.
So that would win a few seconds of reads, and it was not built.
