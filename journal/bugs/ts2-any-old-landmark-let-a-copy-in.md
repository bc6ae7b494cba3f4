# TS2. Any old landmark let a copy take the original's database

**Found by** a model tester, on real processes. A folder was copied to a machine where the cluster, or a trial of it, had once run. The copy served on the original's database, as in [K107](k107-a-copy-at-the-same-path.md).

**Cause.** A copy counted as having taken the original's place if the machine had any landmark of that cluster at that path.

**Fix.** The landmark now lists each folder that has run there, by its inode and time of birth. A copy takes the original's place only if it was made from one of those.

**Cost.** An empty file for each folder. A single machine's folder that is moved back to an earlier machine needs `--cluster-id` once, as for any other move.

**Test.** `cluster.TestOnlyACopyOfAFolderThatRanHereTakesItsPlace`.
