# YC1. After the upgrade, a leap lengthens later leases and timers

**Found by** a model tester, on real processes. `examples/kv` got a key with a TTL of 30 days under 0.3.0. After the upgrade its single machine was off for 15 s. A new lease of 2 s then lasted 17.1 s. Under 0.3.0 throughout, it lasted 2.1.

**Cause.** It is the price of [UA3](ua3-a-leap-shortens-an-old-lease.md)'s fix, which its author had noted. A deadline with no note may be a lease of 0.2.0, and a new one has no note either.
The changelog's remedy, `DeadlineSince`, did nothing for timers: after a weekend off, every new timer was a weekend late for a month.

**Fix, for timers.** A leap puts off a later timer only if its time has a note, or if its command has given that time to `Deadline`, as one does that tests a lease.
A command that sets a timer again for a lease of 0.2.0, and has not tested that lease, gets the time that it names, as it did under 0.3.0.

**What stays: leases.** `Deadline(t)` cannot tell a stored `t` from a new one. In one run 0.2.0 stored it before the leap, and it must move. In the other it has just been worked out, and must not.

| option | why not |
|---|---|
| Inherit nothing in a log that 0.3.0 began | We compared the manifests, roots, catalog entries and cards of the two releases, and found nothing that says which began a group. |
| Inherit nothing if the last pending deadline has a note | A shorter lease of 0.2.0 may be pending beside it, and would be cut short. Only reasoned. |
| Let the operator say that 0.2.0 never ran | An option, whose wrong use gives a lock out twice. |

**Tests.** `rsm.TestALeapPutsOffNoLaterTimerButThatOfALease`, with a guard. `rsm.TestALeapLengthensNoLaterLeaseBesideOneFromBeforeTheUpgrade` is expected to fail.
