# UA3. A leap shortens a lease from before the upgrade

**Found by** a model tester, on real processes, in two runs of two. `examples/kv` gave a lease of 40 s under `6a125c19`. After the upgrade, its single machine was off for 20 s. The lease lasted 20 s beside that leap, and one that was made after the upgrade lasted 42. The internals' pages admitted it, and the manual denied it.

**Cause.** It is what is left of [K102](k102-leap-shortens-a-hold.md#machines-that-know-only-deadline). `Deadline` goes by a note of when the lease began, and earlier releases made none. With no note, only a leap over the deadline puts it off.

**Still open. One fix was built, and failed.**

| option | why not |
|---|---|
| A deadline with no note counts as older than every leap | Built, and the test passed. But a new lease has no note either when it is set. After leaps of 27 s, one of 3 s lasted 30, and `rsm.TestALeapShortensNoLeaseWhoseStartIsNotGiven` failed. |
| The same, in queries only | A command could take a lock that a query shows as held. |
| Make the notes at the upgrade | The deadlines are inside the state machine's own values, and the log that set them may have been trimmed. |
| The first option, only up to the last deadline that was pending at the upgrade | It needs a new stored field, and until then each leap would lengthen the leases that come after it. Not built. |

**Test.** `rsm.TestALeapShortensNoLeaseFromBeforeTheUpgrade`, expected to fail.
