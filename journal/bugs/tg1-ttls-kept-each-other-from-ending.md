# TG1. Many streams with a TTL kept each other from expiring

**Found by** a model tester, on real processes. Of 30,000 in one group, with a TTL of 2 s, 96% were there after 78 s.

**Cause.** SM8's fix took any late timer for an outage. A queue of timers makes them late too. Each was given more time, joined the queue again, and was late again.

**Fix.** A group keeps one row with when it last checked a TTL, and its last stretch with no check. A timer is given back only its share of that stretch. Amid a queue, a gap must be over 1 s to count. A timer behind the others deletes the row.

| option | why not |
|---|---|
| a few graces between two uses | a run of outages would use them up, and take a stream from its reader |
| measure the outage by the first timer that fires | cold timers fire out of order, so the rest could get too little |
| keep the row for good | expired streams must leave nothing, and three tests said so |

**Cost.** A row and a timer are written in each millisecond that has a check, and at most ten more timers fire in a second. A stall of under 1 s that begins amid a queue is not given back. Version 2 was not released, so its samples were made again.

**Test.** `TestAQueueOfTimersIsNoOutage`. The tester's 30,000 streams go within 6 s.
