# A4. A worker knew what its record held, and forgot it when the shard restarted

**Showed.** Five disks failed over to copies that lacked their last half second, under workers that ran on. 208 holds were lost, and their seats sold again.

**Found by** the first search of `52f117e`.

**Cause.** A shard counts once a second, so its count showed nothing. `Node.claim` dropped the log, and `load` believed whatever it found.

**Fix.** The node keeps the mark of its last confirmed value across claims, and marks the record as lost if what it loads is older. That makes no store call.
A minority refills, and a majority stops the route, which says why. See [A21](a21-mark-forgotten-in-a-crash-loop.md) too.
Since [A23](a23-too-few-workers-to-stop-a-route.md) that is only the fallback: as a rule the worker writes the entries again, and nothing stops.

**Cost.** A route with three such records stops even if the other two have everything. If the newer disks are then put back they count as behind, since the
older ones have run, so it takes `mayfly accept-loss` either way. That goes on from the newer disks, and loses nothing. Workers that have gone cannot tell: that is [N3](n3-the-last-second.md).

**Test.** The story *majority goes back under its workers*.
