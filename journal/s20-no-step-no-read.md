# S20. A shard that could save no step answered no read

**Found by** the model that built [steps](steps.md#cost), as one of their costs. Such shards used to answer reads.

**Cause.** A read waits for a step that covers every write which it may have seen. After a restart that is always a new step, since the last run may have left writes that no witness has heard of. Two faults hold that step up for as long as they last:

- The machine's data folder cannot be written, and each step must be saved there.
- The shard has restarted with no room for a count, and a run takes no step before its first count.

**Not yet fixed.** [Limitations](../docs/limitations.md#routes-that-stop) has the remedy. Each small change is unsafe, so none was tried.

| option | what stands against it |
|---|---|
| Let reads pass | A rejoin takes a term that it reads as stored, and the disk could still lose that unseen. |
| Let another witness stand in for the folder | Only the shard's own folder is always heard when its disk is judged. A single machine has no other. |
| Let a run's first reads pass if the disk has the step that witnesses saved | A write may have landed after that step. |
| Take steps before the first count | That [put whole disks behind](steps.md#wrong-turns). |

A sound fix might hold only the reads of partitions that have an unwitnessed write, and keep room for a run's first counts.

**Tests.** `progress.TestAShardAnswersReadsWhileItsDataFolderCannotBeWritten` and `TestAShardThatRestartsWithNoRoomForACountAnswersReads` are expected to fail.
They run the real stepper in fake time, and also demand that reads go on once the fault has ended.
