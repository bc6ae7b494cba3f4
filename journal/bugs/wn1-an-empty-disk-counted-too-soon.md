# WN1. After a restore, an empty disk counted too soon, and was refused as a copy's

**Found by** the model that fixed [TS8](ts8-only-joined-machines-were-left.md), on real processes, in one run of two. Every seed had lost its folder, and only a joined machine with a keeper remembered their shards.

**Cause.** There were two.

- A disk waits for a machine that is [up and has yet to join](a11-a-witness-yet-to-join.md) only if somebody remembers that its shard was used. Here nobody who had joined did, so the empty disk began a first run.
  The late machine then knew better, and the shard restarted.
- Only witnesses that remember some records have a vote. The seeds knew the new run, but that had listed none. So if the disk had counted once, the late machine was a majority by itself, and called it another copy's.

**Fix.** In a restored cluster, a shard that nobody remembers waits for the machines that are joining, for the usual ten seconds at most.
And a disk that has never listed a record is judged as an empty one is, by any witness that knows of a whole run which it lacks. Every record on it is then marked as lost, so nothing of a copy's can count, and the shard takes over what that witness remembers.

| option | what stands against it |
|---|---|
| Only the wait | The machine may be cut off, or take longer. |
| Only the new rule | A disk that counts first may be given a record, which it then loses. Or the late machine takes its word, and forgets the real disk. |
| Let the seeds outvote the late machine | It would forget the real disk too, which may only be unmounted. |
| Wait in every cluster | Each founding would wait for its slowest machine, and no machine can remember anything then. |

On real processes, the late machine restarted a shard in 2 restores of 12 before the fix, and in none of 30 after it. None of the 12 went on to the refusal, which only the second test below repeats.

**Cost.** After a restore, an empty disk starts up to a second later, or ten if a machine is up and cannot join.

**Tests.** `progress.TestAnEmptyDiskWaitsForTheOnlyMachineThatRemembersItsShard` and `progress.TestADiskThatHasListedNoRecordIsNotTakenForACopys`.
