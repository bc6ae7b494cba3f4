# Journeys: one home decides, and the legs follow

**The problem.** Most orders are returns, and no booking could span routes. A model tester's crash between two calls left half a return trip sold. Doing it safely by hand took 12 calls, and a recovery job.

**The design** is in [the manual](../../docs/build/journeys.md). One sailing logs the journey, and sends each leg the state that it should have. States only rise, so a message can be repeated after any setback.
Sale and expiry race only in the home's log. A call on n legs is 2n+1 commands, and waits for two commits.

## Choices

| question | chosen | the other way, and why not |
|---|---|---|
| Who names a leg's booking? | The home: `b`, its own index and mark, and the leg's number. | The leg's index would need a row from journey to booking, and would change when a leg is made again after a restore. |
| Where are a leg's customer and details? | In the message that made it, which is kept. | In the row, they would be written again at each change. The home needs a row for them, since a write cannot read a kept command. |
| What does a plain booking pay? | Nothing that is stored. A sailing's counts of journeys and legs have a row of their own, which only `retire` and `cancel` read besides. | In the sailing's header, each step of a journey would rewrite the whole seat map at its home. |
| When is a hold that expired unanswered a 409? | A leg's reply says whether it came late by that leg's clock. Only then does the gateway read the home's verdict. The home gives 409 only if a reply was late too, so every retry agrees. | A leg that refuses a late hold needs no read, but a route whose clock has leapt would refuse every journey. Always reading costs a third commit. |
| How does a refusal wait until its seats are free? | The gateway reads the journey until it is settled, after 5 ms and then more seldom. | A write that waits would need a key of its own, and a log entry for each refusal. |
| How does a cancellation reach the homes? | A timer walks the sailing's bookings, 64 messages at a time. `retire` waits until the count of untold legs is 0. | Sending from `cancel` itself would fail at 65 legs, and be refused while any home is down. |
| How are broken journeys counted? | `Tx.Alarm`: the library sums a number for each scope, and the leader reports it. A route with any stays awake. | A query of every route from `status` wakes sleepers, and needs a booking token. |
| May a change keep every leg? | Yes, if one has `seats` or `take`. | Otherwise a family could not drop a passenger from both legs. |

A plain booking's time in the ledger is unchanged. In three alternate runs of `BenchmarkPlain` on a busy machine, a hold took 2,057, 2,144 and 2,058 ns before, and 2,086, 2,104 and 1,294 ns after, with the same allocations.

## The model

[internal/verify/model/journeys](../../internal/verify/model/journeys) has a journey, its change, and a rival for counted stock. It began without pools, cancellations, the feed, or kept legs with fewer seats. Those needed three more rules, each of which is now a planted fault:

- **A turn.** A kept leg goes from sold to sold. A home that is behind would take it back before hearing of the change, so each hand-over has a higher number. A home that has never heard of the change then outbids it.
- **Only the last reply counts.** A reply of "sold" can arrive after word of the cancellation, and the next message may find the sailing retired, which looks like a leg that has sailed.
- **A cancelled leg is never written,** since the feed reads a cancellation's bookings later.

With `-large`, 15 plans have 25 million states and take six minutes on one core. No promise breaks, and all 28 planted faults are found. Without it, the six smallest plans run.
One planted fault, that of the turn, was at first not found in 6.6 million states: no promise spoke of it, since the change is sold again in the end. One now does.

## What the model missed

`TestJourneysKeepTheirPromises` plays random stories on the real ledger, with chains of changes, counts and many setbacks. It found two faults that the model's plans are too small for. Each now has a test of its own.

- Seed 18 of 30: the home went back to before a journey's sale, while a leg had been kept by a later change. The leg named only that change, so the journey expired, and the leg stayed sold. A leg of an unknown change now shows that its journey was sold.
- Seeds 214 and 228 of 500: a revert brought back a held leg whose `count` had got other seats than a later change kept. It could not be sold as its home wanted, and stayed held for ever. It is now released, and its journey is broken.

## What is left

After a setback, a sold leg that is behind tries for its seats once. If a stale hold has them at that moment, the journey is broken, though that hold may be released just after.
