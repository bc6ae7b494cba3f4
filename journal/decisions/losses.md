# Empty disks, and damaged ones

**Problem.** An outside review moved a cluster's shard folders away and started it. It said `Ready`, had an empty ledger, and sold a seat
again. A new route began from five empty records, so nothing could tell it from an old one whose disks were gone. The same review flipped
one bit in a shard. That shard then died at every start, and after a restart no route served, because the catalog waited for it.

## Who may create a record

Emptiness means something only if nodes never create records themselves. So a majority of empty or damaged records now stops a rejoin, and
[`provision`](../../internal/records/provision.go) alone ends that. The question was how it knows that a group is new. These were weighed, and only
the last was built.

| option | why not |
|---|---|
| The worker's orders say "you are new". | Orders can be carried out minutes late, on another disk. |
| The catalog entry names its shards' boots, and an empty record under those is new. | A crash during the creation changes the boots, and the route is stuck. |
| The entry names the disks, by an ID made with each. | A disk that is rolled back to before the creation keeps its ID. |
| The entry is *pending* until its records have been written, and is not staffed before then. | It costs two more catalog calls and four store calls a node. |

The provisioner reads the records first, then asks the catalog whether the group is still pending, and writes only under the boots that it
read. Without that last check, one that is paused at the wrong moment fills three empty disks an hour later (story *creation held up until a loss*).

A cluster has no catalog to ask about its catalog. So its founding is noted in every machine's data folder and on every shard, and it is
founded only when all shards, and all machines with shards or keepers, say that they know nothing. If every folder and every disk is new, it is
a new cluster, and no program could say otherwise. That is why it now [takes `mayfly init`](behind.md), and nothing else.

From an empty folder to `Ready`, three runs each, on a 32-core VM with a load of about 40 from other work:

| `mayfly up --random-kills 0` | `bd4673a` | with this, and the other changes made beside it |
|---|---|---|
| `--routes 20` | 2.6 to 2.9 s | 3.1 to 3.6 s |
| `--routes 2000 --nodes-per-worker 200` | 3.4 to 3.7 s | 5.2 to 5.6 s |

## Accepting a loss

A flag or a catalog entry that says "go on anyway" would still be there at the next loss. So accepting is provisioning again: it writes the
empty records once, and leaves nothing else. The route goes on from a term that is the time in milliseconds. The lost records may have held any
term, and an old disk that turned up with a higher one would beat the new log, and erase writes made after the acceptance.

That overwrote real disks which came back after a mistaken acceptance. A route now [goes on as a new group](predecessors.md).

## Routes without the catalog

| where to remember the list | |
|---|---|
| in the data folder | It would survive a restore that it should not, and a new machine has none. |
| nowhere: read the catalog's records without a leader | It cannot tell what was committed, and fails when the records are gone. |
| **on every shard** | A route whose shards are up can be found there, and a backup takes it along. |

A copy may add routes, and never denies one: 404 `no_such_route` still comes only from the catalog. The copies also
[mend it](catalog.md#ids-and-revisions).

What remains is a route that only an unreachable shard knows of, while the catalog forgets it and reuses its number. The newer entry then wins
everywhere, and the two groups [share nothing](catalog.md#ids-and-revisions).

## Damaged shards

**A damaged value is its node's business.** At first any damage set the whole shard aside, which is 400 GB for one bit at Ferrybook's size, and a read error was
no damage at all: one bad sector failed every backup. Yet nodes already repair a table from a peer and give up a log that fails its checksum, and the simulator
runs both. The shard only hid the damage from them behind an error. Now it gives [`LostValue`](../../store/lost.go), and a shard that is serving is never set aside.

| what a lost value could read as | |
|---|---|
| an error, as before | The node takes that for a silent shard, and waits for ever. |
| no such key | Unsafe. Without its newest value a record is an older one that is whole, under the same boot. |
| the bytes as they are | There are none under a bad sector. |
| **four bytes that no seal fits** | Chosen. No format changes, a dump carries it, and the restored shard's scrub finds it again. |

A follower reads none of its record, so the shard names a lost key in the listing of tables that a node makes anyway: when it starts, and every ten minutes.
We first gave that a call of its own. Once a minute, it failed the test that an idle group rests, and every store paid for what only a disk can answer.
Ending the node's claim would be prompt, but would cost an election, and the copy of the log that is in its memory. A read error counts only if it repeats
while the disk answers another read, since a disk that all five shards share must not cost every record by being away for a moment.

**A bad frame at a start still costs the shard.** It may have held any partition's fence or vote, so no record can pass as whole. The checkpoint and the log
after it are at most about 0.6% of a 400 GB shard (arithmetic), but most of a tiny one. Keeping the tables through that would be the next step.

Setting a shard aside turns one bad block into hundreds of lost records. Three shards with a bit each, in different routes, must not all do
it. So a shard goes only if each of its groups has a majority of intact records elsewhere, and it asks *while it is not serving*: the last of
several to stop cannot count on the others. No lock is needed.

What we got wrong, and what the tests found (the shards used Pebble then, and now have [their own engine](engine.md)):

- **We meant to wait for a read to find the damage.** In the first end-to-end test nothing read it, and a restart then found too many shards unfit at
  once. Stores now scrub themselves.
- **Trying to open a damaged store again is not harmless.** Pebble wrote new tables into what might have been the last copy. Our own engine
  changes nothing, so the shard tries again before each question.
- **Pebble v2.1 panics while it reports** a blob file that is missing or has a bad footer, and takes a bad record in its manifest for a crash. Both are
  checked before it sees them.
- **It repeats a failed compaction at once, for ever.** Setting its concurrency to zero hung the test. The store is opened again without compactions.
- **It searches each bad block for the flipped bit,** which made the test of every file too slow to finish. A read that has failed now fails at once for 30 s.

A flipped bit near the end of Pebble's log still looks like a crash. The shard then comes back a little older, which a route of three or five
nodes bears, and a route of one does not notice.

`mayfly chaos --profile light --routes 8 --rate 100 --faults unmount-shards,flip-bit --repeat 3`, on the same busy VM: with 5 to 7 of 8 volumes
missing, every route wrote 1.4 to 1.6 s after they were back. A shard with a flipped bit had set its data aside after 0.4 s. These shards held
little: the scrub reads 5 MB a second at most.

## `--yes` accepts only what was shown

A model tester lost a second disk between the dry run and `--yes`, which then gave up routes that nobody had been shown. The admin port now [remembers](../../internal/daemon/admin/losses_shown.go) each loss that it has described, and refuses once to give up more.
A token that the dry run prints and `--yes` demands would also work across machines and restarts, but would break every script that has only `--yes`. Those still accept whatever there is, if nothing has been shown.
`admin.TestARouteThatWasNotShownHasNoLossAccepted` and `TestNoShorterLogIsAcceptedThanWasShown` test it.
The tester's script still exits with 1, since it counts every route that the command names as taken, and the refusal names the new ones.
