# YC1. After the upgrade, a leap lengthens later leases and timers

**Found by** a model tester, on real processes. `examples/kv` got a key with a TTL of 30 days under 0.3.0. After the upgrade its single machine was off for 15 s. A new lease of 2 s then lasted 17.1 s. Under 0.3.0 throughout, it lasted 2.1.

**Cause.** It is the price of [UA3](ua3-a-leap-shortens-an-old-lease.md)'s fix, which its author had noted. A deadline with no note may be a lease of 0.2.0, and a new one has no note either.
The changelog's remedy, `DeadlineSince`, did nothing for timers: after a weekend off, every new timer was a weekend late for a month.

**Fix, for timers.** A leap puts off a later timer only if its time has a note, or if its command has given that time to `Deadline`, as one does that tests a lease.
A command that sets a timer again for a lease of 0.2.0, and has not tested that lease, gets the time that it names, as it did under 0.3.0.

**Fix, for leases.** `Deadline(t)` cannot tell a stored `t` from a new one, and we first took that for a proof. But the state machine is deterministic, so it can be asked.
A command that names a deadline in doubt is run again with `Now` one millisecond later, and that run is thrown away. A deadline that moves by that millisecond, and is not also named where it was, has just been worked out. The command is then run a third time, with those as new.
Only such commands pay, on a single machine after a leap, until the last inherited deadline. A replay does the same, and nothing new is stored. [ZB1](zb1-two-leases-end-in-one-millisecond.md) is what no design can tell.

| option | why not |
|---|---|
| Inherit nothing in a log that 0.3.0 began | We compared the manifests, roots, catalog entries and cards of the two releases, and found nothing that says which began a group. |
| Inherit nothing if the last pending deadline has a note | A shorter lease of 0.2.0 may be pending beside it, and would be cut short. Only reasoned. |
| Take a deadline as new unless the command tests it with `Reached` | A command may compare it with `Now`, or store it again. Only reasoned. |
| Move `Now` by a second, so that rounded deadlines move too | Those often equal an old one, which would make ZB1 common. |
| Let the operator say that 0.2.0 never ran | An option, whose wrong use gives a lock out twice. |

**Tests.** `rsm.TestALeapPutsOffNoLaterTimerButThatOfALease`, with a guard. `rsm.TestALeapLengthensNoLaterLeaseBesideOneFromBeforeTheUpgrade`, which was expected to fail, and `rsm.TestAnOldLeaseThatIsStoredAgainIsNotTakenForANewOne`, each with a guard.
