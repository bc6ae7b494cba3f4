# A real day, and who judges journeys

**The problem.** The load, its checker, the simulator and `chaos` knew only single bookings. Journeys had a target, and four promises that span routes.

## The load has a judge of its own

The checker sorts a route's answers by index, and replays them. A journey's answer has its home's index, and none for its legs.

| option | |
|---|---|
| Teach the checker journeys | Its history is a compact binary of single-sailing calls, at 40,000 a second. Legs, pools and searches would change every record, and its cost at the peak. Not built. |
| The log as witness | It has each leg's index, but is read route by route, and `chaos` trims it. |
| **The feed as witness** | A real day must follow it anyway. It gives every state with its index, so a sailing's room is known at each. Chosen. |

So [package travel](../../internal/verify/bench/travel) has its own sailings, which the checker never sees. Its test plants twelve faults.

- **Staleness needs no extra read.** Each search is a linearizable read of its route. One that began after a success must have an index no lower than that leg's change. A hundredth of the answers are read back too.
- **Only journeys are left to expire.** A plain hold's expiry has no index, and the older load covers it.
- **Excuses are per order.** A refusal or a lost leg is excused if one of the order's sailings was cancelled, or some feed was reset within a minute of it. Two owners, a seat held for ever and a sold leg without its journey never are.
- `--rough` makes most orders change, and some sailings scarce. It is for `chaos`.

What it does not judge: `alter`, named seats, a list's filters, and a route's searches after its feed is reset. The simulator's ferry line has the first three.

## In the simulator

`TestSeedsWithJourneys` sells about 500 journeys in 120 seeds. Its first run had two failures, and neither was the product's.

- With sleep, a route that had a broken journey stayed awake, as it is meant to. An operator now refunds those at the end.
- With accepted losses, seed 25 had a succession that took 39 s, where 30 are allowed. Its store gave one item a call, at a scale where one record of 160 entries was 2,789 items. The copy never stalled.
  Pages of 256 bytes did not help, and were taken back. Runs with journeys and short pages now get the median store call for each item, on top of the 30 s. No other run's limit has changed.

Its first judge passed with the rule "every leg must vote" turned off, since it looked only at sold journeys. It now looks at held ones too, and is that guard's test.
