# CD4. `backup --every` pruned another cluster's series before it refused it

**Found by** a model tester, who attacked the fix of K143. No release had it. With a mistaken URL, a shorter `--keep` and a first try that failed on a 503, three of the other cluster's four backups were removed.

**Cause.** Since that fix a failed try sets off a pruning too, and only a try found out whose series it is.

**Fix.** Each such pruning first reads the latest manifest, and goes ahead only if that is of the data folder's cluster.

**Test.** `backup.TestAnotherClustersSeriesIsNotPruned`.
