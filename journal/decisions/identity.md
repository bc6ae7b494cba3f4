# Telling a cluster from its own copy

**The problem.** Our own runbook said to test a backup beside the running cluster. Done on the same `--nats`, that made the real one give
539 seats twice in 11,263 holds: both had a `route-1`, and their nodes took each other for peers. Two `--store` URLs in the wrong order gave
"Ready" and an empty ledger. Nothing on a disk or in a letter said whose it was. The designs below were weighed by argument, and only the
winner was built.

## What differs between two copies

A copy has every byte of the original, so an ID on disk is no help, and nor is the secret.

| tell them apart by | why not |
|---|---|
| an ID that `mayfly restore` changes | `cp -a` does not call it. We do this as well, for the disks' sake. |
| a hash of the shards' addresses | It changes when a machine is replaced or added. And two sets of containers with the same host names have the same one. |
| the folder's inode and the machine's ID | A disk image keeps both, and it fails open. |
| noticing the other cluster in the mail | By then it has been heard. |
| the shards' boots, in every letter | Sound, and it needs no agreement. But each gateway would have to reach the shards, a node could not hear a peer whose shard it cannot reach, and every letter would grow. |
| **a random name that is never read from a disk** | Machines must pass it on. |

The last won, as the *instance*. It costs a booking nothing but 18 bytes in each subject. Its price is that machines now talk, which
[they did not](deployment.md). That is cheap because safety does not need them to agree: two instances of one cluster are a partition.
Safety needs only that a name never passes from one copy to another.

Asking a majority of the seeds does not give that. A copy whose cluster file was half edited would ask the original's seeds, and bring its
own shards into their instance. So a seed first calls the asker back, at the address in the seed's own file. Then one seed's word is enough,
and the copy's file may be as wrong as it likes.

When every seed has been down at once, the other machines still hold the old name. Letting them hand it back would spare them a restart. But
that is just when an operator may have put older disks in, and a gateway that ran on remembers route numbers that may now mean other routes.
So they follow the seeds.

## The cluster's ID

Deriving it from the secret needs no talk, but the secret will rotate, and two clusters may be given one file. So the first seed draws it, once
every machine with a shard or a keeper has said that it knows of none. A restore cannot ask anyone, so each machine derives the new ID from the backup's
checksum and the shards' hosts.

## Wrong guesses

- *A stamp in each shard's schema will catch swapped URLs.* A shard that is sent to the wrong database finds no schema of its own, and takes itself for
  wiped. The database needs a stamp as a whole.
- *Separate mail is enough.* The copy has the control token too. With one of the original's machines left in its file, it could start workers there, whose
  ends the original's keeper would hear of, and signal its processes. Those calls now name the instance.
- *A copy's disk is just an older disk.* Not once the copy has run: its log may have a later term than the original's, and win. Hence the note of the last instance
  beside each shard's records.
- *A copy of the folder on the same database is harmless.* No answer is wrong, but a trial's bookings are real, and two sets of workers fence each other.
  Hence the shards' lease.

An independent check then found more: see [slips.md](slips.md). A counter and `mayfly init` have since replaced the note, the lease and the first seed's guess, and seeds
now go back to an instance that others are still in: see [behind.md](behind.md).

## Backups

The old loop paused each shard and copied its files. Pebble's checkpoints would have spared the pause, but a backup would then be in Pebble's format, with its
garbage, and nothing would have read it. A dump reads every record through the store's checksums, is the same bytes for the same contents, and is loaded
through the ordinary store calls. So a restore can dump what it has made, and compare.

Ten routes of 20 MB on eight shards, 1.0 to 1.1 GB in all, on a 32-core AMD EPYC VM that **was busy with other work** (load average 35 to 67). The backup
went to the shards' own disk, at the default 100 MB/s, and took 11 to 15 s. One restore took 4 s. Each figure is one run of
`mayfly bench --admin 127.0.0.1:8081 --profile light --rate 1000 --duration 15s`, taken in turn, with the backup running for about the last 13 s:

| write p99, ms | first | second | third |
|---|--:|--:|--:|
| no backup | 40 | 33 | 35 |
| a backup that syncs each file once, at its end | 82 | 61 | 96 |
| one that syncs every megabyte, as now | 76 | 49 | 36 |

So a backup still shows in the tail of a busy machine. It has not been measured on a quiet one, nor with another disk.

## What the tests show

With a copy of the folder on the same NATS for 50 s, the original acknowledged 12,703 holds and gave no seat twice. `mayfly chaos --faults operator --repeat 2`
checked 54,835 answers, all right. With the instance taken out of the subjects, `e2e.TestTwoClustersOnOneNATSNeverHearEachOther` fails in all three forms, and so does
that set of faults. With a call back that accepts anyone, `instance.TestNoMistakeInACopysFileLetsItIntoTheOriginal` fails.

The simulator has none of this: it has one cluster, and no `up`. The seeds' load, a call a second from each machine, has not been tried beyond seven machines.
