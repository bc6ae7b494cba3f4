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

**A fix that was undone,** of the second. Once a leader has refused a call for want of bandwidth, it [notes the scopes that keep new commands](k139-favoured-scopes.patch), as a hold does. For 10 s, calls on those have four times the room to fetch.
To favour the newest runs, as we had thought of, would favour the old refunds too, whose rows are in those. That was not built.

Side by side, on three cores each, with the load above for 20 s:

| | writes on new sailings: tried again | refused four times | old calls decided a second |
|---|--:|--:|--:|
| before | 958 | 90 | 7,516 |
| after | 516 | 5 | 7,444 |

In the simulator, the slowest release beside 2,500 to 8,000 old calls a second took 87 to 297 ms.

**What is left** is probably the first cause, which is the rule for any overload of a worker. Old calls on a sailing that still sells are favoured too.

**Cost.** While it refuses calls, a leader keeps the names of up to 1,024 scopes. Otherwise a call tests one pointer.

**It brought [DD2](dd2-favoured-sailings-shut-out-quiet-ones.md), which was worse.** So the bug is open. Each of the two kinds of call would need a backlog of its own.

**Test.** `sim.TestAFloodOfOldCallsSparesRecentBookings`, expected to fail.
