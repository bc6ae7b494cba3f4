# ZJ3. A hold was answered `leg_refused`, and its journey became held

**Found by** a model tester's reading.

**Cause.** A call's verdict comes from the first replies, and a leg's standing from the last. In a new era a home asks a pending journey's legs again. If the seat had been freed between the two, the client was refused, and every leg stayed held until the expiry. Nobody had been told the journey's name.
It took no loss: any restore, or any new route in a cluster that has had a setback, has a `Recheck` run.

**Fix.** A hold that ends in a refusal releases its journey.

**Test.** `ledger.TestARefusedHoldKeepsNoSeatThoughItsLegIsAskedAgain`, and the guard `refused-hold-stays-refused`.
