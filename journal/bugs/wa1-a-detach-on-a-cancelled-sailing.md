# WA1. A detach on a cancelled sailing was logged as done, and was not

**Found by** [the closing check](../measurements/closing-check.md), with one node a worker. A leg had expired, its home was retired, and its sailing was cancelled while a `detach` waited for the home's reply.
The log ended the call with 200, but the booking stayed a leg. Each retry of the key got 504, for as long as the client tried.

**Cause.** The ledger left every leg of a cancelled sailing alone, and said nothing of that. The gateway waits until the booking is no leg, or is marked as cancelled. A leg that had already ended is neither, so no race was needed.
A held or sold leg that a cancellation overtook was answered with 200 and an ordinary booking, though it stayed a leg too.

**Fix.** Only the bookings that the cancellation has ended must never change again, since the feed reads them later. Any other leg is detached. For one of those, the log and every answer now say `sailing_cancelled`.

**Test.** `api.TestADetachOnACancelledSailingIsAnsweredAsItIsLogged`.

Two more model testers found it in `3f2eb2aa`, as BC2 and BH2.
