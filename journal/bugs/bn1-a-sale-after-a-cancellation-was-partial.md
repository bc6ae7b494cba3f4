# BN1. A sale that began after a cancellation's answer was sold in part

**Found by** a model tester. Hold a return, cancel the second leg's sailing, and sell. In 6 tries of 6 the sale got `journey_broken`, and the first leg stayed sold.

**Cause.** A home decides a sale alone, and a cancellation was answered before its homes had heard of it.

**Fix.** A cancelled sailing counts its homes' replies, and the gateway answers `cancel` once all have come. A home marks the leg in the command that replies, since the timer that releases the journey may come after a sale. This is the ledger's version 4.

| other way | why not |
|---|---|
| Undo a sale that a leg refuses | Its other legs have been read as sold, and the sale of a change has already freed the old journey's seats. |
| Have each sale ask its legs first | Every sale would take five commits, not three, and a race would remain. |

**Cost.** `cancel` takes one more read, and about four more commits if the sailing has legs. While the home of one is down it gets 504, though it has taken effect. A sale that overlaps the cancellation still gets `journey_broken`.

**Tests.** `ledger.TestNoJourneyIsSoldOnceItsLegsCancellationIsAnswered` and `api.TestACancellationIsAnsweredOnceItsHomesKnow`, with three guards. The model of journeys has the promise, and two planted faults.
