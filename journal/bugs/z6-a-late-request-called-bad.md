# Z6. A gateway that woke from a pause answered valid requests with 400

**Showed.** A gateway was stopped for 12 s between the heads and the bodies of 40 writes over HTTP/1.1. In two runs of four it called nearly all of them bad, which tells a client not to send them again. None took effect.

**Found by** an independent tester, on real processes.

**Cause.** The read's deadline had passed, and that was put down to the client, though the body had long been in the socket. A head that ended in mid-line was called malformed likewise, and so, a second tester found, was a chunked body whose last two bytes were late.

**Fix.** A request that meets its deadline gets 503, and the advice to send it again. The admin port still says 400 of a late body.

**Cost.** None.

**Test.** `gateway.TestARequestThatIsLateIsNotCalledBad`. Three runs of the first case gave only 201 and 503.
