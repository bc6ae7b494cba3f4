# An attack on moves and trusted disks

**Problem.** Moves, healing and `trust-disks` were built side by side, and each was tested by its author. This attack was by a model that had written none of them. It read the code for holes, and staged each as a test.

## What it found

Each is where two features meet. The rules of moving themselves held.

**A warrant named a shard that answered, and a write was lost.** A power cut finds a record being rebuilt from a dead shard. The new record is then no witness, and the warrants did without *its* shard.
But a warrant holds for every route. So a route with nothing on the dead shard went on without a healthy one, as soon as that node's worker was a second late. With two disks rolled back, which is within the promise, it lost a booking.
A warrant now names the dead shard, and a rejoin that finds a record waiting for that shard counts it as missing there.

**`trust-disks` could not help a route in the middle of a move.** An inherited log had no trust at all. So `--trust-disks-after` left such a route down, and the command did too beside two dead machines, or one if the route has three nodes.
That had been accepted as the price of an instant. But in a drain some move is nearly always in that instant. The log now counts as far as both its disks are warranted, if the old record is closed and has nothing more.

**A backup could drop a shard that its dumps need.** A dead machine's shard is left out of a backup for good once it has no records. That was judged by a list read after the dumps' moment, and a silent machine puts ten seconds between the two.
A restore would then have had routes on a shard that no machine has. The dumps' own copies and records now have a say.

**Moves ignored databases.** With five PostgreSQL servers and more shards, evening out put two of a route's records on one server, unasked. Two servers could then take a majority. The planner now keeps them apart, as it does machines.

**A deletion could hold its name for good.** A new record that had yet to rejoin never counted as closed, so beside a dead minority there was no majority. It now counts once the old record is erased.

**A drain could wait for good and not say why,** if a new record's shard had died and no other could take it.

**A new watcher could wait 17 s for its 504** after a power cut: first for the route's lookup, and then for a read. The two now share one deadline.

## On real processes

The [independent checker](../measurements/independent-check.md) judged every answer, while the drain of another shard began every 2 to 7 s. Two clusters shared three cores, at 30 to 50 customers a second. In about 550,000 tries no write was lost and no answer was wrong.

| cluster | faults | other misses |
|---|---|---|
| seven machines, with five nodes and with three | a drained disk and two others destroyed; 16 power cuts with one or two dead, then `trust-disks` beside restarting shards, and the return of the dead | the watchers' late 504; a route that was being created waited for its dead shard; one route took 6.1 s |
| seven machines with `--trust-disks-after` | 8 power cuts in a move, with one dead | the watchers' late 504 |
| seven machines that lose unsynced data | old disks, three machines going back, zombies, lost keepers, a healed shard's return, two restores | none |
| one machine, three nodes | power cuts, zombies, repacking, two restores; 8 restores in place in a move | none |
| one machine, begun by `cb00b65` | drained disks destroyed, an old backup restored, an accepted loss | calls timed out for half a minute while several shards confirmed no writes. That run had no probe of the disk; a later one saw the host's fsync take seconds |
| PostgreSQL | its crash, zombies, dead shards | one route took 6.8 s, with the cores full |

The simulator found nothing in 541 seeds that mixed blackouts with moves or with healing.

Not tried: large routes, a high load, DynamoDB, and routes of one node. The mends of backups and of databases have only unit tests.

## What is left

- `safe-to` may call two machines safe together, and a later move then gives one route a record on both. The manual now says to take one at a time while records move. This is from reading the code.
- New routes are placed without regard to databases, as they were before.
