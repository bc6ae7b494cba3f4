# TR3. Another scope's lease made a timer late by a whole outage

**Found by** a model tester, on real processes, after a single machine's reboot.

**Cause.** [K102's fix](k102-leap-shortens-a-hold.md) took every timer for a lease, if it was due before the group's last pending deadline. The manual says that it fires at `Deadline(at)`.

**Fix.** A timer goes by the same note as `Deadline`. Only the streams' timers, which have no notes, all count as leases.

**Cost.** A timer for a lease that uses `DeadlineSince` can fire before that ends, as the manual now says.

**Tests.** `rsm.TestATimerFiresAtItsDeadline`. `TestALeapPutsOffOnlyTheTimersFromBeforeIt` demanded the bug of any machine, and now runs as the streams do, with the same limits.
