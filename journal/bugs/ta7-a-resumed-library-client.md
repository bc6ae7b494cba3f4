# TA7. A library client that was resumed from an image of its memory took another read's answer

**Found by** a model tester, on real processes, from a lead of [XB2](xb2-a-resumed-gateway.md).

**Cause and fix.** Those of XB2, since a library client has the same courier.

**Tests.** `courier.TestAResumedCourierTakesNoAnswerToItsLaterSelf` and `loop.TestAResumedProcessDrawsOtherNumbers`.
