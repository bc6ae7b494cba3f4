# The first start on a log of 0.1.0 ended holds early

**Found by** reading. The page on clocks admitted it, and no list of bugs had it.

**Cause.** 0.1.0 logged no anchors, and a leader took a log with none for a new one. So it believed a single machine's clock, however far that had leapt since the last stamp.
Nor did 0.1.0 keep the last pending deadline. A later leap therefore shortened those of its holds that ended beyond the leap.

**Fix.** A log with a stamp and no anchor goes on from that stamp, and the rest is a [leap](../decisions/clock-leaps.md) unless another machine confirms it.
The first entry takes the last pending deadline to be a day after that stamp, which was the longest hold.

**Cost.** On a single machine, a hold that had run out unread since the route's last call is held again, for what it had left then. The gap does not age the history. For a day each such route logs an anchor every 5 s while it is awake.

**Tests.** `sim.TestTheFirstStartOnALogWithoutAnchorsEndsNoHoldEarly`, which fails without either half, and `sim.TestSeveralMachinesConfirmTheTimeSinceALogWithoutAnchors`. Their workers name no boot at first, and so log what 0.1.0 did.
