# FL2. With TLS, new connections took the time that would have made them needless

**Found by** a model tester, with net/http's client over HTTP/1.1, which dials whenever no connection is idle. Node.js's `fetch` does so too.

**Showed.** A cluster on one core, which decides 7,000 calls a second or more, was offered 3,000 by clients with no connection yet. It decided a tenth of that or less, and had not recovered when a flood began 4 s later.
With tries of 2 s, it decided nothing in 40 s.

**Cause.** Each handshake ran as soon as its hello had come, and takes about 0.4 ms. Thousands were in line before the next answer, so no connection became idle, and every call brought another.
A full port also closed connections whose handshakes it had just paid for.

**Fix.** [Newcomers come in rounds](../decisions/new-connections.md), between which the open connections are served. A handshake whose client has gone is skipped.

**Cost.** A burst of handshakes may take longer at a busy gateway. Clients that give a try only 2 s can still keep a gateway down: see [what is left](../decisions/new-connections.md#what-is-left).

**Test.** `gateway.TestHandshakesLeaveTimeForTheConnectionsThatAreOpen`, `listener.TestABurstOfHandshakesThatOverfillsAPortOnlyWaits` and `listener.TestAFloodsNewestHandshakesGoFirstAndOtherAddressesBeforeThose`.
