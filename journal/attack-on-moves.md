# An attack on moves and trusted disks

**Problem.** Moves, healing and `trust-disks` were built side by side, and each was tested by its author. This attack was by a model that had written none of them. It read the code for holes, and staged each as a test.

## What it found

Each is where two features meet. The rules of moving themselves held.

**A warrant named a shard that answered, and a write was lost.** A power cut finds a record being rebuilt from a dead shard. The new record is then no witness, and the warrants did without *its* shard.
But a warrant holds for every route. So a route with nothing on the dead shard went on without a healthy one, as soon as that node's worker was a second late. With two disks rolled back, which is within the promise, it lost a booking.
A warrant now names the dead shard, and a rejoin that finds a record waiting for that shard counts it as missing there.

**`trust-disks` could not help a route in the middle of a move.** An inherited log had no trust at all. So `--trust-disks-after` left such a route down, and the command did too beside two dead machines, or one if the route has three nodes.
That had been accepted as the price of an instant. But in a drain some move is nearly always in that instant. The log now counts as far as both its disks are warranted, if the old record is closed and has nothing more.
