# K139. Calls on old bookings have those on new sailings refused

**Found by** [the benchmark of a cold leader](../decisions/cold-leader.md#what-is-left).

**Shows.** One route of 200 MB, on three cores with its generator, got 400 writes a second on new sailings. Beside 8,000 calls a second on old bookings, 227 of about 8,000 writes were refused four times in a row. Beside 6,000, none was. That is one run each.

**Cause.** We had guessed that they were refunds, but every kind was among them. The history's times suggest two causes:

| in the first run | decided | 429 within 95 ms | 429 later |
|---|--:|--:|--:|
| holds | 5,143 | 0 | 982 |
| sales | 3,635 | 433 | 967 |

1. A call that has waited 100 ms for an overloaded worker is refused by its courier, which cannot tell old from new. That is the manual's rule for overload.
2. A quick refusal is the leader's, for a call that needs a fetch. Old refunds write many blocks, which push a booking of a few seconds ago out of the cache. The simulator shows this one.

**Still open. No fix has been tried.** Fetches from the newest runs could have more room, as those of indexes have. The first cause would take turns by scope within each route's line.

**Test.** `sim.TestAFloodOfOldCallsSparesRecentBookings`, expected to fail.
