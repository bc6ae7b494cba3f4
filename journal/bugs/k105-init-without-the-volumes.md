# K105. `mayfly init` founded an empty ledger while the volumes were unmounted

**Found by** a model that read the manual, which listed it as a mistake that nothing catches. A test then sold a seat twice.

**Cause.** An empty mount point is the same as a new folder.

**Fix.** [The landmark](../decisions/landmark.md) names the cluster and the volume that were last at that path. `init` refuses unless `--replace` gives that ID, or the folder has plainly been deleted: its volume is mounted, and it is not beside its path under another name.
So `rm -r data; make run` works as before. Among several machines, one that misses its folder is enough. A lone `up` checks again, which also catches a snapshot from between `init` and the founding.

**Cost.** Starting over on a new volume, or after `mv data data.old`, takes the flag.

**What is left.** A new machine or container has no landmark. Its volume is unmounted; or it is the first day. The bytes are the same, and the second must found.
A model tester proposed a flag that a script cannot repeat, such as today's date. That would stop the mistake. But `mayfly init --data DIR` is promised to work as written on a new machine, so we did not build it.

**Tests.** `e2e.TestInitFoundsNothingWhileEveryVolumeIsUnmounted`, `datadir.TestInitTellsAFolderThatIsAwayFromOneThatIsDeleted` and `instance.TestNoClusterIsFoundedWhileAMachineMissesItsFolder`. `e2e.TestInitFoundsNothingOnAMachineThatRemembersNothing` is expected to fail.

**It stays open.** It was proposed as a limit of the design, since `init` is an order. A model tester's review disagreed: `init` is promised to fail on a cluster that exists, and here it succeeds, and a seat is sold twice.
It is a case of [the first assumption](../decisions/two-assumptions.md).
