# K132. Floods of long polls and of calls to streams are not paced

**Found by** reading, as a limit of [the work on floods](../decisions/flood.md).

**Cause.** A gateway paced only writes and reads, and held back only their refusals. Any other call was read as fast as it came, and its 429 came straight back as a retry.

**Fix.** Every 429 now goes by [one way](../../internal/gateway/refusals.go), a handler's too, once that has given up its room. Only those of a route that is silent, or has yet to be found, go at once.
Log calls, watches and streams have an [intake](../../internal/gateway/intake.go) of their own, which makes them wait for the courier's turns and refuses none.

A whole cluster ran on one core of a busy machine. For 15 s, callers kept 70,000 long polls or 30,000 calls to a stream open by HTTP/2, and repeated each at once. Another route got 20 writes a second. These are those writes' median and longest waits, in one run each:

| flood | before | with one intake for all | with two |
|---|--:|--:|--:|
| long polls of a log | 321, 1,611 ms | 32, 186 ms | 33, 121 ms |
| long polls of a stream | 3,869, 8,940 ms | 126, 922 ms | 80, 592 ms |
| appends | 1,623, 4,441 ms | 248, 762 ms | 145, 700 ms |
| writes that got 429, of about 770 | 0 | 23 | 0 |

**Cost.** In a flood, these calls' 429s can take up to 7 s too. Calls beyond what a gateway can even refuse still wait in its sockets, though it now [refuses sooner, and for less](../decisions/flood.md#refusing-at-the-door).

**Tests.** `gateway.TestEveryKindOfRefusalIsHeldInAFlood`, `gateway.TestLongPollsAndHandlersWaitForTheCouriersTurnsToo`.
