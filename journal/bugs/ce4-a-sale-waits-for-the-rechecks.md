# CE4. After a restore, a sale waits for nearly all the rechecks (open)

**Found by** a model tester. A route with 200 sold journeys on each of 300 sailings was restored. The sale of a held journey on one of them took 63 and 81 s on busy cores, against 10 s on an empty sailing. A new hold of 10 s expired in both cases.

**Cause,** by reading. [CC2's fix](cc2-journeys-stopped-after-a-restore.md) gives each scope one letter a round, in order. The newest journey is last in its scope, so it goes in the last round.

**Why it is open.** It is not enough to send clients' letters first. A sale's message has the name of its leg's recheck, and must follow that. So the recheck would have to be taken out of its queue and moved forward, which was not built.

**Test.** `sim.TestAFloodOfRechecksHoldsUpNoCustomerOfItsOwnScope`, which is expected to fail.
