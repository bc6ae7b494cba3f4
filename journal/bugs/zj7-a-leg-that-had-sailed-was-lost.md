# ZJ7. A leg that had sailed was counted as lost

**Found by** a model tester's reading.

**Cause.** A home took a retired sailing for one that had sailed only if it had logged the leg's word that it was sold. If the home went down before that, and the sailing was retired meanwhile, a whole journey read as `broken` and raised an alarm.

**Fix.** A leg that has confirmed its hold can leave it only on its home's word, by a cancellation, which tells the home first, or by a setback. So within one era, a retired sailing shows that the sale had arrived.

**What is left.** If any setback falls between the hold and that reply, the journey is still broken, since the home cannot tell. A retry of the sale gets `journey_broken` either way, as retries may once a sailing is retired. The model does not have this rule.

**Test.** `ledger.TestALegThatSailsBeforeItsHomeHasHeardOfItsSaleIsNotLost`. The sample of what a home stores, which no release has written, was made again.
