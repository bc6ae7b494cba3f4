# An independent check of backups in a bucket, and of low disks

A model tester that wrote none of the code ran real processes, on crowded cores, against versitygw on loopback. It found [QL1](../bugs/ql1-a-small-disk-took-no-write.md),
[QL2](../bugs/ql2-low-disks-kept-sleepers-from-being-read.md), [QL3](../bugs/ql3-backups-held-up-a-pruning-in-a-bucket.md) and [QL4](../bugs/ql4-a-series-that-was-copied-between-a-bucket-and-a-folder.md).

| promise | trial | outcome |
|---|---|---|
| A backup has every write that was saved before it began | Six machines took holds and journeys, with sleep, healing and workers of 25 s. Two sidecars shared a series, beside a pruning that was killed at random. The writer was killed and paused, a machine and the bucket's server were killed, and the bucket was slow, hung, down and broke connections. It ran for three minutes, before the fixes and after. | In 28 restores beside the running cluster, of up to 7,700 saved writes, none was lost and no seat was in two bookings. Two more failed while the server was dead. |
| Only whole backups are listed | The same | At the end all were whole, and `--keep 0` left only the latest one's objects. |
| `restore --all` can be repeated, and founds no second seller | The command and a machine were killed as they filled. It was run twice at once, beside `init`, and beside the old cluster. | It held. Of two at once, the second says both that `init` is to be run and that the cluster exists. |
| Old backups open | Those of 0.1.0, 0.2.0 and 0.3.0 were copied to a bucket. The series of the last two were continued there, and pruned. | `--all` restored each, and every retry had its first answer. |
| On low disks, reads and backups go on | Three to six of six disks went low nine times under that load, five times with a machine killed. | All 36 reads and nine backups succeeded, and none of 1,735 saved writes was lost. |
| So do deletions and remedies | Retirements, streams' trims and deletions, restarts of one machine and of all, joins and drains | They worked. What was erased had left the files within 90 s, with a retention of 20 s. |

**Left as they are.**

- On low disks, a sailing with a journey that expires meanwhile cannot be retired, since its timer waits: [WB1](../bugs/wb1-an-expired-journey-blocks-a-retirement.md).
- A booking gets its 429 at once, but an append to a stream only after about 10 s. That was not traced. Both say `there is too much to do`, and only `mayfly status` names the disks. That has since been fixed, as [WB2](../bugs/wb2-an-append-to-low-disks-waited.md).
- `--every` ends if the bucket fails as it starts. `--sidecar` does not.

**The builder's changes to tests** are as strict as before. TZ3's test now also has its shards say that they are full, as real ones do.

**Not tried:** AWS or any other S3 server, TLS to the bucket, more than ten machines, backups of over 100 MB, the mark at the peak's load, and real disks in place of tmpfs.
