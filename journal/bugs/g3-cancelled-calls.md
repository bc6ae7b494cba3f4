# G3. Calls that a client had given up blocked its calls to healthy routes

**Showed.** One HTTP/2 client with a timeout of 1 s made 460 reads a second of a dead route, and half of its holds on a healthy one failed.

**Found by** the first search of `52f117e`.

**Cause.** A cancelled request counts until its route has answered. With 2,000 on a connection each new stream was refused, and Go's transport tried the same connection again.

**Fix.** The connection is sent GOAWAY, so the client opens another. The calls that it still has are answered as before.

**Cost.** A new connection for each 2,000 calls that were given up and are still waiting. The gateway's own limit on calls in flight still bounds them all.

**Test.** `gateway.TestCallsThatWereGivenUpHoldUpNoOtherRoute`.
On a real cluster, beside 550 cancelled long polls a second on the same connection, none of 275 holds failed.
