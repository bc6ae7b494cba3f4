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
