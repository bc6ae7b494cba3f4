# BC10. A held change outlived the cancellation of a leg that it kept

**Found by** a model tester. After 8 s the change was still `held`, with no leg `lost`. It could be extended and kept its new seats, though it could never be sold.

**Cause.** Word of a cancellation reached only the journey that owned the leg, and a journey does not know of its held changes. The same was true of a leg lost to a setback, and of a kept booking whose own sailing was cancelled.

**Fix.** After such a loss, a home with any open journey sweeps its journeys, and releases each that lacks a leg. A list of changes in each journey would have no bound, and would miss those from before the upgrade. This is the ledger's version 4.

**Cost.** One scan of the home's journeys for each burst of losses.

**Tests.** `ledger.TestAHeldChangeIsReleasedWithALegThatItKeeps`, the random stories of `TestJourneysKeepTheirPromises`, and a planted fault in the model.
