# XG7. A long series could not be restored under a limit of 1,024 open files

**Found** by a model tester, with 230 backups of five shards. `restore` failed with "too many open files".

**Cause.** It read up to eight shards at once, each from up to 500 files.

**Fix.** It reads only as many as fit into half of the limit, and at least one.

**Cost.** Under a hard limit below 8,000, a series is restored with fewer shards at a time.

**Test.** `backup.TestTheLongestChainsAreReadWithinTheUsualLimitOnFiles`.
