# M8. Writes wait while a record that the majority needs is copied

**Open.**

**Showed.** In the simulator. Two nodes missed 3 MB, and then two of the others lost their disks. With the workers' bandwidth cut to make that as if a gigabyte were missing, a write waited 32 s. Nothing was lost.

**Found by** the first search of `52f117e`, in [what the documents admitted](../decisions/admitted-limits.md).

**Cause.** Only one record has all that was saved. A follower acknowledges an entry only once it has everything before it, and a write needs three.

**Fix.** None is possible within the promises. A write is saved once three records have it, and only one is whole. So either two others acknowledge it before they have caught up, or it waits until
each has been sent all that it lacks. In the test that is 3 MB at 225 KB/s, or 13 s, however the copy is arranged. Ours reads and then writes, over one link, and so takes twice that.

We built the first, for a follower that is only behind: it takes the leader's snapshot as its own at once, acknowledges what follows, and copies the tables meanwhile. It did harm, and no good:

- The simulator found a record that lacked its snapshot, 6 ms after the write was sent.
- With that check off, the write still waited 33 s.
- In a second story no disk was lost at first. Two workers were down, and the two followers that were behind took the snapshot's name. Then the leader's disk alone was lost, and every worker came back. The route stopped with three records lost, and asked for
  an operator: the most up-to-date logs began at a snapshot that was on no disk. Without the change it elected a leader and took a write.

[Promise 1](../../docs/internals/safety.md#1-an-acknowledged-write-is-never-lost) rests on each of the three being whole, so it was taken out.

The copy itself now runs at the bandwidth that it is given. It used to read 2 MB, wait for the slowest read, write, and wait again. Now reads and writes overlap, with 2 MB under way in each direction.
On a link of 75 MB/s, of which a worker uses 80% and every byte crosses twice, the limit is 30 MB/s. In simulated time, small tables went from 15.1 to 29.0 MB/s, and large ones from 23.0 to 28.9 (`rsm.TestACopyRunsNearItsBandwidth`).
The story gains nothing, since its link was already full: its write waited 34.4 s before, and 36.6 s after. Nor is [L71](l71-a-leader-whose-copies-lagged.md) mended.

A shared worker that refills many records now serves first the copies of rejoins that found no trusted majority. That does nothing for this story, which has one route.

**Cost.** A copy may hold 4 MB, where it held 2.

**Test.** `sim.TestARouteWritesWhileItsMajorityIsCopied`, which is expected to fail.
