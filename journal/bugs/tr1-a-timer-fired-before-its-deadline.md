# TR1. A timer fired before its deadline

**Found by** a model tester, on real processes. A single machine rebooted across a lease's end, and a command then set the lease's timer again. It fired at once, and deleted a lease that had 15 s left.

**Cause.** `SetTimer` queued a past time for the present, which no leap covers. [K102's fix](k102-leap-shortens-a-hold.md) moved only a timer that ended beyond the leap.

**Fix.** `SetTimer(at)` queues it for `Deadline(at)`. An entry in which that moves a timer says so, so older logs replay as they were decided.

**Cost.** None.

**Test.** `rsm.TestATimerFiresAtItsDeadline`, which takes over the case of `TestATimerForALeaseThatWasPutOffWaitsForIt`.
