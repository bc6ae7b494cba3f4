# A440. A gateway that alone had heard of a change of crews could not call the routes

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

**Fix.** Until it has heard the new crew, a courier's searches [ask both](../../internal/groupclient/crews.go). Its calls go back to the old one if that names a leader, and on to the new one as soon as that answers.

**Cost.** Five more letters in each search during a move.

**Test.** `sim.TestAGatewayThatAloneHasHeardOfAMoveIsAnswered`.
