# BM6. A panic in `Items` at a lapse was silent

**Found by** a model tester.

**Showed.** No `trouble` line came, and none of the route's lapses.

**Cause.** A look dropped a failed answer as it does a timeout.

**Fix.** It is a `trouble` line. So is a route that has not answered for 10 s, which had none either.

**Cost.** None.

**Test.** `gateway.TestAPanicAtALapseIsTrouble`, `gateway.TestARouteThatIsDownIsTroubleOnce`.
