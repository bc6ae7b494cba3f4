# XA8. A witness whose file was damaged believed old disks

**Found by** a model tester, on real processes.

**Showed.** A single machine's five shard folders were put back from a copy, and one bit was flipped in `progress`. `up` logged that it had forgotten, served, and sold a seat twice.

**Cause.** A file that could not be read counted as an empty one, which is what a restored folder has. The same went for a shard's note.

**Fix.** The file has a spare copy, which is written first and used if the file is damaged. With neither, or with a damaged note, `up` does not start, so the machine is silent to the others too.
If [both are missing](td2-a-whole-spare-was-passed-over.md), an operator has moved them away, as the runbook has them do.

We also thought of a witness that runs, but says nothing of a shard until it has heard that one itself. That needs a new state in every answer, for a case that takes two damaged files.

**Cost.** One more small synced write a second on each machine, and a new file in the data folder.

**Tests.** `progress.TestADamagedWitnessBelievesNoOldDisk` and `progress.TestAWitnessWithADamagedNoteDoesNotGoOn`.
