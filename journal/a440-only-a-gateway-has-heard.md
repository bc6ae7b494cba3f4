# A440. A gateway that alone has heard of a change of crews cannot call the routes

**Open.**

**Found by** going through the manual's limits, where it stood with no test.

**Cause.** The gateway calls the new crews, which have no workers until a keeper hears of them. If the catalog has stopped, none does.
A courier that hears no node [tries the crew's keeper](a130-only-the-keeper-hears-the-workers.md). But a keeper relays only for groups that it staffs, and the new crew's need not be the old one's.

**Showed.** In the simulator, six routes of one crew were each given a new one. No catalog ran: the story tells the gateway itself.

| who has heard | the last route's write in 50 seeds, s |
|---|---|
| the gateway and all three keepers | 0.4 to 1.3 |
| the gateway, and not the only keeper | 1.3 |
| the gateway, and none of three keepers | 9.6 to over 40 |

We first tried it with one keeper, and so thought that the bug had gone. Why some calls get through in the end was not traced.

**Fix.** None has been tried. A courier could go on asking the old crew until it has heard the new one.

**Test.** `sim.TestAGatewayThatAloneHasHeardOfAMoveIsAnswered` is expected to fail.
