# K107. A copy at the same path on another machine took the original's database

**Found by** a model that read the manual. In a test, a trial's booking then showed in the original.

**Cause.** Only a folder's path told a copy from its original.

**Fix.** `cluster.json` has the folder's inode and time of birth, which `cp` and `rsync` do not keep. With others it is a copy, unless it has taken the original's place: [the landmark](../decisions/landmark.md) shows the same machine, or among several machines it has the same name.
Our first design lacked that exception, and would have refused a machine whose folder was put back from last night's copy.

**Cost.** A single machine on PostgreSQL or DynamoDB that is moved by copying its files needs `--cluster-id` once, as it did for a new path.

**What is left.** A volume is cloned block by block for a trial; or it is attached to a new machine because the old one has died. The bytes are the same, and the second must serve.
A model tester proposed to refuse a folder that has left a landmark and no longer finds it. But that is also every restart in a new container that keeps only its data volume, and a restart on the same folders must carry on unattended.

**Tests.** `e2e.TestACopyAtTheSamePathIsRefusedTheOriginalsDatabase`. The last case of `daemon.TestWhichFoldersCountAsCopies` was expected to fail, and now demands that a volume which has moved is let in.

**What is left breaks no promise,** as a model tester's review agreed, and is a limit of the design. The promise that a copy is refused excepts copies made by hand. The clone has every acknowledged write, and the original is stopped, so no answer is wrong.
