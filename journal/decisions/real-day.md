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

## First figures

One run of `real-storm` on 32 cores, of which the host took 3.1, was overloaded before its first storm: a search's p50 went from 128 to 550 ms. The cluster took 20.6 cores, 7.8 of them in gateways and 9.4 in workers, so a search costs about 190 µs in each.
No answer was wrong. Every journey had settled 2.7, 9.4 and 9.2 s after its call, so two storms of three missed the 5 s. At 100 orders a second on three cores, a journey's hold had a p50 of 35 ms and a p99 of 87 ms.

A run of `real-day` whose host took 17.5 cores reported 35,686 wrong answers, beside 528,184 calls that were never answered. The judge had required an end of every order, also of those that it had given up. Those now make the run "not checked". A run that was then starved on one core had 2,490 such orders, and no wrong answer.

**Recovery is slower with orders.** With three clusters on three cores, 4 of the 17 runs of `chaos`'s tests took 5.2 to 5.6 s to write again. Three of those took at most 2.2 s without orders, and 3.6 s when they were repeated with them.
After a storm, calls waited 330 ms for state, against 12 to 44 ms. Our guess, which [a trace refuted](../measurements/where-a-recovery-goes.md): a new leader looks ahead in its log on the older state, where a reply finds no message and a sale no journey, so what they need is fetched one by one.

Later, a valid run of `real-day` had 133 ms at p99 for a journey's hold and 122 for its sale, on 18.5 cores, of which workers took 9.7. The target is 60.

## The tests of `chaos` had no core to spare

With orders, fifteen clusters and their generators shared the 16 cores that CI gives them. Two runs of the fifteen were invalid, since their generators were over 1,000 ms late, and a recovery took 4.0 s.
The test now runs one cluster for every two cores at a time. No cluster's load, faults or limits have changed. The latest generator was then 101 ms late, and the slowest recovery took 2.0 s.
That does not make a starved cluster recover sooner: on one shared core it takes 4.0 to 7.8 s with orders.
