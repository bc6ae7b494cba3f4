# WD1. A new consumer of the feed took customers' p99 to 200 ms

**Found by** the first run of `scripts/peak.sh new-consumer`. Until then a consumer had only been timed with no customers, or in a warm-up.

**Showed.** At the peak, while six parts listed 1.06 million bookings, write p99 went from 32 to 206 ms, and from 27 to 217. The consumer got only 73,000 and 83,000 a second.

**Cause.** Each part has 16 pages under way, and a page takes a leader a millisecond or two. Those are only 96, but they gather at whichever worker is slowest.
It evaluated them like any read, for up to 50 ms a turn. So its turns were late, and the gateways' windows held back its customers' calls.

**Fix.** A page now waits for the end of a turn, among the replays, and so takes about 1.5 ms of each. It is evaluated and confirmed as before.
Two gateways had not shown the bug. Six did, on 500 routes at 10,000 writes a second, on shared cores:

| | write p99 before, and beside the consumer, ms | bookings a second |
|---|---|---|
| as found | 23, 272; 20, 172 | 108,000 twice |
| fixed | 19, 42; 18, 28 | 116,000 and 106,000 |

**Wrong guesses.** That the routes were listed crew by crew: they are dealt round. And that a try which misses goes too far beyond its page. It does, but what it fetches serves the next page, and a bound would have made more tries.

**Test.** `sim.TestAFeedsPagesMakeNoTurnLong`.
