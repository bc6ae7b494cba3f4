# A feed of all groups

## The problem

A model tester who ran a ferry line on the ledger needed one stream for each of 2,000 routes. Those logs show no expiry, no customer with a sale, and nothing that has been trimmed.
The feed must give each change exactly once, through any gateway. A booking may cost nothing more while none is open, and an expiry and a cancellation write nothing for a booking.

None of the rejected options below was built, so their numbers are estimates.

## Where changes are worked out

| option | why not, or why |
|---|---|
| The machine writes an outbox row for each change | Every booking pays, with no feed open. A cancellation would be 5,000 rows. |
| The gateway decodes the log | It lacks users' machines, so it is not general. A sale needs its hold's details: a cache of every live hold, or a read for each sale. |
| The log wakes the gateway, which then asks the leader | One more confirmed read for each write, since a route has only 20 writes a second to batch. |
| **The leader runs `Changes` over its history, and pushes pages as it does the log** | Chosen. The hold is in memory, since the sale's answer has just quoted it. The group client's stream is used unchanged. |

## A new consumer

A snapshot cannot be held across pages, since a leader may die at any time. To list everything and then replay the log from the start would show a booking sold and then held.
So each page carries the changes up to its own index, and those go out first, but only for items before the cursor. The position is then an index and a cursor, and a reset can be resumed.
One route's pages are therefore read in turn. Routes are read 16 at a time, in the lane in which old pages wait behind customers.

## Expiries

| option | why not, or why |
|---|---|
| A timer for each hold | A row and a log entry for each, with no feed open. |
| The feed logs a sweep | A token that may only read would write, and the log would show it. |
| Replay the log from the oldest live hold at each call | Ten minutes of the peak is 24 million commands. |
| The position lists the live holds | Too large to send with each change. |
| **A logged time in the position, up to which expiries have been told** | Chosen. An expired booking never changes, so any gateway can find the rest in the state. |

The follower keeps the names that are due. It asks about them at most every 2 s, beside the stream of changes, with a read that wakes no sleeper. After a new call it scans for them, from the least key that the position names.
The time counts by `expires_at`, and not by when a hold really ends, which after a leap of the clock can later fall back. Holds that a leap has put off are listed in the position. Beyond 256 of them it stands for a reset, which bounds its size. [Later work](feed-pages.md) made that rarer.

## Retirement

A script cancels a sailing and retires it at once. A consumer that is a second behind is owed 5,000 refunds, which were only ever in the state.
Folding the log again fails for every hold that is older than the retention. Copying the bookings into the retirement's answer breaks the limit of 256 KiB.
So a tombstone may now name an index, and no merge drops its rows until that index is salvaged. They are then overdue, so the bound on erasure is the same.
The cost is room: a retired sailing's rows stay for the retention, with or without a feed. A group that is outgrown drops them at once, and resets a feed that is behind.

## Sleep

A gateway that has not heard from a group does not know where its log ends, and would wake it. So the position carries that. A consumer could forge it, so the group client takes its word only while no follower has another.

## Wrong guesses

- A retired scope's items were first read at the present time. The random test then found a lease that lapsed after its retirement. They are now read at the retirement's.
- The word of the log's end was first tied to the request's index. The first request asks beyond the end, so every sleeper woke. Only the test with two real gateways showed it.
- The random test did not notice a lapse that overtook an earlier change, so that rule has a test of its own.

## Figures

These ran on 4 cores of a shared AMD EPYC VM, which the cluster and the generator both used, with the data in memory and the usual injected delays.
Each row is `mayfly bench --past 0 --warmup 4s --random-kills 0`, in turn with `--follow=false` and `--feed 4`, three times. All runs were valid, and no answer was wrong.

| load | write p99 with no feed, ms | with one | a change's delay, p99 |
|---|---|---|---|
| `--routes 50 --nodes-per-worker 50 --rate 1000 --duration 10s` | 23.0, 21.2, 19.2 | 20.2, 21.8, 20.1 | 2.9, 3.3, 3.0 |
| `--routes 200 --rate 3000 --duration 12s`, with 3.7 of the 4 cores busy | 42.5, 34.3, 42.0 | 57.6, 48.4, 55.3 | 12.8, 9.5, 17.3 |

The second row is 1.32 to 1.41 times, against a target of 1.25. There the feed took about 0.08 cores in the gateway and 0.09 in the consumer, which is 27 and 30 µs a write, and the cores had none to spare.
The same runs with the data on a disk that other jobs were using gave p99s from 43 to 684 ms with no feed, and so say nothing.

A new consumer, in one part over HTTP/1.1, read a million bookings of 20 routes, with 100 bytes of details each, at 119,000 a second from leaders that had just started, and then at 154,000 and 137,000. No customer was calling.

Not measured: the peak of 40,000 writes a second (`scripts/peak.sh feed`), customers' p99 beside a new consumer, a million bookings on one route, and ten times these sizes.
A gateway that is busy gives old pages 8 MB a second, which would be about 50,000 such bookings.
