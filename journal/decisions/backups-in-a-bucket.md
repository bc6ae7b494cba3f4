# Backups in a bucket

**The problem.** A backup went to a folder on one machine, and a restore needed a copy of it, and a command, on every machine. On Kubernetes neither can be done by hand. An `s3://` URL was refused ([VA1](../bugs/va1-a-url-taken-for-a-path.md)).

## One logic, two vaults

All that decides anything works on a [`vault`](../../internal/daemon/backup/place.go). The layout is the same in both, and the tests of a series run on both.

| option | |
|---|---|
| Take the backup in a folder, and upload it | It needs local room for the whole series, and the logic for what is whole would be written again for the copy. Not built. |
| Imitate renames and `flock`, with leases | A lease that runs out would grant. A pruning that was only paused could then replace a dump by one that rests on a backup which its successor has removed. Not built. |
| A marker beside each unfinished backup | A writer that was taken for dead writes on after its marker is swept, and a part of a backup is then listed. Not built. |
| **An index that is replaced conditionally** | Chosen. |

The object `SERIES` lists the backups that are whole, and the holders of the three locks. A holder that shows no life for 20 s is struck out by whoever waits. That only refuses: each publication and withdrawal is a write of the index, in which the writer finds its own locks or fails.

A pruning also replaces dumps, which no condition on the index can fence. So it begins a multipart upload, then writes the index, and then finishes the upload. The next pruning aborts every upload before it reads. Without that, the test's last backup rests on one that is gone.

**An outage is not damage.** On a folder, a file that cannot be read is a flaw, and pruning decides by flaws. So a request that fails for good ends the whole piece of work, with its own error.

The SDK's uploader was not used. Its parts have one size, so it must know the object's, and the fence needs a step between an upload's start and its end.

## One command

| option | |
|---|---|
| A setting of `up` that restores an empty folder | It stays in a chart, and restores an old backup when one volume is lost. Not built. |
| An order on the admin port | Its token could then make machines read any path or URL with their credentials. Not built. |
| **An order on the control port, to machines that wait for a founding** | Chosen. It takes the secret. |

A machine restores while its ports stay open, so no probe kills it. It then runs its program again in the same process, because its settings rest on the folder. One that fails or is killed empties the folder and waits again.

## Times

Five machines as processes, holding streams of random bytes, with `--bandwidth 0`. The bucket was versitygw 1.12.0 on loopback, with `--fsync`, on the same disk. Folder and bucket ran in turn, three times each.
The 12 cores were shared, at a load average of 100 to 150, so these are upper bounds, and do not rank the two. In seconds:

| | 23 MB, folder | 23 MB, bucket | 1.5 GB, folder | 1.5 GB, bucket |
|---|---|---|---|---|
| `backup` | 0.40, 0.33, 0.37 | 0.54, 0.54, 0.69 | 17.3 (of 2.2 GB), 6.5, 3.9 | 10.0, 6.4, 8.7 |
| `restore --check` | 0.12, 0.12, 0.19 | 0.16, 0.19, 0.21 | 5.8 (of 2.2 GB), 1.3, 1.8 | 1.9, 1.4, 2.0 |
| `restore` onto one machine | 0.24, 0.34, 0.53 | 0.33, 0.44, 0.40 | 6.9 (of 2.2 GB), 3.3, 7.4 | failed ([QG1](../bugs/qg1-a-restore-onto-a-slow-disk.md)), 3.5, 8.0 |
| `restore --all` | | 1.1, 0.9, 0.6 (of 79 MB) | | 9.2, 7.5, 9.5 |

After `restore --all`, every route served within 2.4 to 3.6 s more, and every stream read back the same.
In the large series, one backup was killed halfway, and the server was killed under the next. Neither was listed. The third took 20 s, after 20 s of waiting for the dead one's lock, and later ones took 0.7 and 1.4 s.
Pruning rewrote all of it in 57 s, with another such wait, and left no stray object or part.

## Wrong guesses

- The SDK's read timeout seemed to be the limit on silence. It is not put off by what is sent, so it would fail a slow upload.
- A reader was to need no lock, as an open file outlasts its replacement. An open object does not, once its connection breaks. So a replacement waits for readers, though not for a new backup ([QL3](../bugs/ql3-backups-held-up-a-pruning-in-a-bucket.md)).

## What is left

Each backup opens every file that it rests on, to see that none is missing: one GET each. With 20 ms added to each request, and one shard that rests on 150 backups, the next took 3.9 s, a restore 7.4 s, and a pruning 16 s. Up to eight shards go side by side.
A listing would do with fewer, but a pruning changes what a dump rests on. Nothing has run on AWS.
