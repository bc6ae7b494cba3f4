# WG2. A longer grid took in the keepers

**Found by** [a model tester](../measurements/closing-reading-of-the-calls-way.md), in reading. No release had this, and no harm was measured.

**Cause.** A loop kept to the grid if its period was shorter than that. When the grid [grew past a millisecond](../decisions/staggered-turns.md), that came to include the loops of keepers and of tasks.
A busy keeper then woke at the same instant as the workers, and yielded for up to 2 ms more before a turn.

**Fix.** Only the loops that a booking passes through keep to it, as before. The longer grid has since been taken out, and the rule stays.

**Test.** `loop.TestOnlyTheLoopsOfABookingKeepToTheGrid`.
