# G5. Many dead routes took the room of the healthy ones

**Showed.** In the model, at the peak and with 357 routes dead, 75,256 of 502,885 calls to healthy routes were refused.

**Found by** the first search of `52f117e`.

**Cause.** A dead route keeps each call for 9.5 s. The limiter leaves room for a newcomer, but less with each route that is full: 17 places of 12,288 for all the others together.

**Fix.** A route that has answered nothing for 2 s may use only the first half of the room, but for one call that finds out when it is back.

**Cost.** When the whole cluster stands still for over 2 s, a gateway keeps 6,144 calls waiting and refuses the rest, where it used to keep nearly twice as many.

**Test.** `gateway.TestManyDeadRoutesCostTheOthersNothing`.
