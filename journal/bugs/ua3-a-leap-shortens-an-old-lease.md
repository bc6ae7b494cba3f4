# UA3. A leap shortens a lease from before the upgrade

**Found by** a model tester, on real processes, in two runs of two. `examples/kv` gave a lease of 40 s under `6a125c19`. After the upgrade, its single machine was off for 20 s. The lease lasted 20 s beside that leap, and one that was made after the upgrade lasted 42. The internals' pages admitted it, and the manual denied it.

**Cause.** It is what is left of [K102](k102-leap-shortens-a-hold.md#machines-that-know-only-deadline). `Deadline` goes by a note of when the lease began, and earlier releases made none. With no note, only a leap over the deadline puts it off.

**Fix.** The first entry that 0.4.0 adds to a log has `Inherits` set. The timeline then keeps the logged time and the last pending deadline. Up to that deadline, one with no note counts as a lease that began at that time.
Old entries have no such mark, so they replay as before. Counting such a lease as older than every leap, as first planned, would have brought back one that 0.3.0 had shown as ended.

**Cost.** A new lease has no note when it is set. So if it ends by that last deadline, each leap since the upgrade lengthens it. That was so, and later timers were put off too, until [YC1](yc1-a-leap-lengthens-later-leases.md).
With a lease of a month pending at the upgrade, a single machine that is then off for an hour makes short leases an hour longer for that month. That holds for logs that 0.3.0 began as well, since no snapshot says so. `DeadlineSince`, and so the ledger, is exact.

| other options | why not |
|---|---|
| A deadline with no note counts as older than every leap | Built, and the test passed. But a new lease has no note either when it is set. After leaps of 27 s, one of 3 s lasted 30, and `rsm.TestALeapShortensNoLeaseWhoseStartIsNotGiven` failed. |
| The same, in queries only | A command could take a lock that a query shows as held. |
| Make the notes at the upgrade | The deadlines are inside the state machine's own values, and the log that set them may have been trimmed. |
| Run the command again with another `Now`, and see whether the deadline moves | It would tell new leases from stored ones, but not if they are rounded, and it doubles the runs. It is now YC1's fix. |

**Tests.** `rsm.TestALeapShortensNoLeaseFromBeforeTheUpgrade`, which was expected to fail. Its second entry now has the mark, and it also checks a replay and a snapshot. `rsm.TestTheUpgradeBringsBackNoLeaseThatHasEnded`, `rsm.TestTimersBesideALeaseFromBeforeTheUpgrade` and `sim.TestOnlyALogsFirstAnchorInheritsItsDeadlines`.
