# K102. A leap of a single machine's clock shortened the holds that ended beyond it

**Found by** a model reading the manual, which admitted it. A model tester then showed it on real processes: after a leap of 25 s, a hold of 40 s lasted 15, and its seat went to another customer.

**Cause.** [By design](../decisions/clock-leaps.md), only deadlines inside a leap were put off. `Tx.Deadline(t)` is given only `t`, so it cannot tell a hold from before the leap from a later one with the same end.

**The rule now.** Where the time is in doubt, a hold may last longer, and never shorter.

| option | |
|---|---|
| Put off every deadline up to the last that was pending | It needs no new call. But after a suspension of 12 hours, with one hold of a day pending, each new hold of a minute would last 12 hours. |
| Keep logged time from following the leap | [Removed earlier](u20-frozen-lone-machine.md): `at` stays behind after each reboot. |
| Guess from the calls whether a machine sets or tests a deadline | A wrong guess shortens a lease. |
| Store its start in every lease | A new version of the ledger, and twice the bytes in the value that each write copies. |
| **Store the start only where a leap makes it matter** | Chosen. The others were only reasoned about. |

**Fix.** A leap now names the last deadline that was pending. `Tx.DeadlineSince(since, t)` puts `t` off by each leap between the two times. A hold that is made or extended after a leap, and ends before that last deadline, stores its start in a row for each seat. A timer has it in its own row.
Leaps in older logs name no deadline, so nothing new is stored or answered for them, and their digests stand. That is why the ledger needs no new version.

**Cost.**
- After a single machine's reboot, every pending hold ends later by the outage: see [K104](k104-hold-outlasts-its-end.md).
- New forms of a leap and of a timer's row, and up to one small row for each seat until the sailing is retired. With no leap there are no more bytes or reads.
- `Tx` has one more method. `examples/locks` has a version 2 that uses the new one.

**Tests.** `sim.TestOnlyADeadlineThatWasLeaptOverIsPutOff` demanded the bug. `sim.TestALeapPutsOffExactlyTheHoldsThatWerePending` replaces it, and bounds each hold's end on both sides. The ledger's test of a leap demanded it too, and now checks that hold's end to the millisecond.
Also `state.TestALeaseLastsForItsLengthInConfirmedTime`, `ledger.TestALeapPutsOffOnlyTheHoldsFromBeforeIt` and `rsm.TestALeapPutsOffOnlyTheTimersFromBeforeIt`.

The fix tripped `sim.TestOneMachineWithAStalledLauncherExpiresNoHold`. The machines that came back there had no launcher's word, unlike any real machine of a cluster. A leader that was heard on one of them alone logged a leap of 3.6 s, which now counted. They have a word now, and the test's limits are unchanged. It also checks the stamps now, since a logged leap would save its hold even without the launcher's word.

## Machines that know only `Deadline`

That fix left them as they were. Two leases with one end, from before and after a leap, cannot be told apart unless something was stored before the leap. So the state now [notes](../../internal/node/rsm/deadline.go) when a scope's command first got each deadline, and `Deadline` goes by that note. A program needs no change.

The notes are in no digest. An entry says whether its commands make any, so a node that replays an old entry and one whose snapshot covers it have the same state. The ledger and the streams make none.

**Cost.** A look-up for each call of `Deadline` in a command, and a row of some 30 bytes for each deadline until it has passed, even if its lease was renewed. The rows go with later leases. A new lease that ends in the same millisecond as one of its scope from before a leap lasts longer too. A date that is tested with `Deadline` is now put off like a lease. A lease that an earlier release gave has no note until a command tests it.

**Tests.** `rsm.TestALeapShortensNoLeaseWhoseStartIsNotGiven`, with two guards, replaces a test of `Timeline` alone. Also `sim.TestALoneMachinesLeaderNotesWhenALeaseBegins`, `rsm.TestTheStartsOfLeasesThatHaveEndedTakeNoRoom` and `rsm.TestATimerForALeaseThatWasPutOffWaitsForIt`.
