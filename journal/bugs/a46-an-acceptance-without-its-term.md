# A46. A route could go on from an accepted loss without the leap of its indexes

**Showed.** In the simulator, in a story that was written for it. A [memo](a24-only-others-know.md) showed a gap, and the acceptance was cut short after its first step. The route went on in term 15.
Its indexes [leap](u8-names-at-version-1.md) only by the term, so those of the lost bookings were free to be given out again.

**Found by:** not recorded.

**Cause.** Where a gap stops a route, the new [era](a25-only-a-paused-leader-knows-the-term.md) on the intact records ends the wait by itself. Only the lost records were given the new term, in a later step.
If that failed, or a rejoin came first, there was no loss left to accept.

**Fix.** An intact record takes the term in the same write as the era.

**Cost.** If an acceptance is cut short and the disks then come back, the indexes leap though nothing was lost.

**Test.** The story *gap's acceptance is cut short*.

**Since [successions](../decisions/successions.md).** The floor is in the successor's entry, and the term no longer carries it. The story "gap's acceptance is cut short" checks the next index.
