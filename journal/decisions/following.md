# Following the log

On nine machines at 10,000 writes a second, one follower on each of 2,000 routes took write p99 from 47 ms to 64.
The gateway polled the leader every 5 to 200 ms, and each poll was a read with a confirmation of the leadership.

Watchers now have the log [pushed to them](watching.md). This is about long polls.

## What we chose

The leader holds the request ([tail.go](../../internal/node/tail.go)), and the courier keeps one for all who wait at an index
([feeds.go](../../internal/groupclient/feeds.go)).

| rule | why |
|---|---|
| A request is held for 300 ms at most, and then asked again | It stays an ordinary call, so the usual retries cover lost mail and new leaders. A subscription would need acknowledgments, renewals and an expiry. |
| The commit that wakes a request confirms it | That entry was proposed after the request came. |
| A call that has been shown the end is never confirmed again | It lacks nothing from before it began. So an idle wait costs one confirmation, however long. |
| Only 64 KB of the tail is served so, and only from memory | Anyone further back is told so, and reads under the limits on reads. |
| Over HTTP/2 the call has no goroutine | Long polls fell from about a quarter of the gateway's profile to about a tenth. The tail is 1.4% of a worker's. |

## Must a page that lists something be confirmed?

We began by thinking not, since a committed entry is true whoever tells of it. But the log call also includes all that was acknowledged before
it began, and a deposed leader's page lacks its successor's writes. `TestADeposedLeaderGivesNoShortPage` shows that happening.

It matters to a call that arrives while an entry is on its way. That entry's commit confirms nothing for it, so it waits for a
confirmation of its own, which takes as long as a commit. We built both. The loser is `69fb980`.

In the simulator, where processes take no time (`go test -v -run TestFollowersDoNotSlowWrites ./internal/verify/sim`; 20 writes a second on each route, one seed):

| | write p99 | follower delay p99 | seen within 10 ms |
|---|---|---|---|
| no followers | 28 ms | | |
| **every page confirmed** | 28 ms | 19 ms | 92% |
| only empty pages | 29 ms | 1 ms | 100% |

On eight cores of a **busy** machine, in three rounds of 30 s, the variants in turn. A dash is a run in which the generator fell over a second behind.

    mayfly bench --routes 400 --rate 8000 --nodes-per-worker 200 --past 0 --random-kills 0 --seed 7

| | write p99, ms | follower delay p50 | follower delay p99 | gateway's cores |
|---|---|---|---|---|
| no followers | –, 54, 54 | | | –, 0.43, 0.43 |
| polling | 66, 61, 73 | 19, 20, 20 | 150, 151, 150 | 0.66, 0.69, 0.68 |
| **every page confirmed** | 104, 41, 46 | 3.6, 0.3, 0.6 | 64, 28, 32 | 0.50, 0.48, 0.51 |
| only empty pages | 78, 45, – | 0.4, 0.1, – | 31, 11, – | 0.50, 0.52, – |

The machine's other work moved write p99 by far more than 5%, so these runs do not say whether followers do. Store reads stayed
at 1.1 to 1.3 a write in all the valid runs: with as many reads as writes, the confirmations are shared. What polling cost here was mostly the gateway's time.

We keep the promise, and so **miss the goal of 10 ms at p99** for a long poll. `Client.Follow` is one endless call that promises only
the next decisions, so it needs no confirmation and pays none. If the log call's promise were limited to empty pages, the loser's three lines would do the same for it.
