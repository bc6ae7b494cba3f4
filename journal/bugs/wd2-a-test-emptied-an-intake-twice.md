# WD2. A test of the gateway could hang

**Showed.** In one whole run, `gateway.TestACallThatWaitsForAnIntakeHoldsUpNoOtherConnection` never ended. With 28 copies of the test binary side by side, each of the 14 that had the old test hung within 25 s.

**Cause.** The test fills an intake by hand, and emptied it by hand at its end. That let its waiting call in, which had the intake emptied too, on its own goroutine, since the test has no loop. Each had counted places that the other took.
A real gateway empties an intake only on its loop, and only when one caller has asked.

**Fix.** The test asks as a caller does. What it checks is the same.
