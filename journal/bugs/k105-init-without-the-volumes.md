# K105. `mayfly init` founded an empty ledger while the volumes were unmounted

**Found by** a model that read the manual, which listed it as a mistake that nothing catches. A test then sold a seat twice.

**Cause.** An empty mount point is the same as a new folder.

**Fix.** [The landmark](../decisions/landmark.md) names the cluster and the volume that were last at that path. `init` refuses unless `--replace` gives that ID, or the folder has plainly been deleted: its volume is mounted, and it is not beside its path under another name.
So `rm -r data; make run` works as before. Among several machines, one that misses its folder is enough. A lone `up` checks again, which also catches a snapshot from between `init` and the founding.

**Cost.** Starting over on a new volume, or after `mv data data.old`, takes the flag.

**Narrowed later.** A new machine's image usually still lists the volume in `/etc/fstab`. `init` now refuses while a mount point that is listed there, above the data folder, at it or in it, has nothing mounted. `datadir.TestInitFoundsNothingWhereAVolumeShouldBeMounted` and `instance.TestNoClusterIsFoundedWhileAMachineMissesAVolume` test that.

**What is left.** A new machine or container has no landmark, and no such line. Its volume is unmounted; or it is the first day. The bytes are the same, and the second must found.
A model tester proposed a flag that a script cannot repeat, such as today's date. That would stop the mistake. But `mayfly init --data DIR` is promised to work as written on a new machine, so we did not build it.

**Tests.** `e2e.TestInitFoundsNothingWhileEveryVolumeIsUnmounted`, `datadir.TestInitTellsAFolderThatIsAwayFromOneThatIsDeleted` and `instance.TestNoClusterIsFoundedWhileAMachineMissesItsFolder`. `e2e.TestInitFoundsNothingOnAMachineThatRemembersNothing` is expected to fail.

**It stays open.** It was proposed as a limit of the design, since `init` is an order. A model tester's review disagreed: `init` is promised to fail on a cluster that exists, and here it succeeds, and a seat is sold twice.
It is a case of [the first assumption](../decisions/two-assumptions.md).

**The proof in full.** Run A is the first day: five new machines, with empty folders and no landmarks, and `mayfly init`. In run B a cluster has sold a seat. Its machines are replaced by new ones from the same image, whose volumes are not mounted, and the same command is given.
No process that remembers the sale runs or can be read, so every byte is the same. The manual makes A found a cluster that sells, and so B does. Any flag or question that A's operator can answer, B's can answer alike.
To refuse a folder that is not a mount point would stop B only by stopping A on a laptop, or on any machine with one disk.
