# QL4. A series that was copied between a bucket and a folder lost backups

**Found by** a model tester. The manual says that a stopped series can be copied either way. No release had this.

- After backups had failed in a bucket, a copy in a folder gave their numbers out again. Once it was copied back, the next backup erased those as litter, and spoilt all that rested on them.
- If the writer had been killed, a copy in a folder took the unfinished backup for its latest, so `restore` failed.
- The other way, no pruning ever erased the unfinished backup, with its customers' details.

**Cause.** A folder ignored the bucket's index, and a bucket the folder `taking`.

**Fix.** A folder heeds an index that has been copied there, and goes on after its last name. Each erases what the other has left unfinished.

**Test.** `backup.TestASeriesThatWasKilledCanBeCopiedEitherWay`.
