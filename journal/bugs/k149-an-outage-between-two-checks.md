# K149. An outage between two checks uses up part of a TTL

**Found by** reading, and then staged by a model tester on real processes, with a TTL of 60 s and the shards paused for 12 s.

**Cause.** This is left of [SM8](sm8-a-stall-ran-down-a-ttl.md). A group sees an outage only by a timer that is late, and a stream's timer is due at each quarter of its TTL.

**Still open, after an attempt that failed.** The rule is that time in which a timer is due, and none fires, is an outage. Since [TI5](ti5-short-ttls-on-a-slow-store.md)'s fix it counts nothing else. But it misses what lies between two checks.

One attempt, whose code was not kept, checks twenty times in a TTL, and keeps half of the slack to pay for what is missed. This bug's test then passes, and the bug stays:

| TTL | outages | the stream could be used for |
|--:|---|--:|
| 60 s | one of 12 s | 63 s |
| 60 s | ten of 2 s | 46 s |
| a day | one of an hour | 23 h 1 min |

It also takes four times the timers, each of which wakes a sleeper. So we left it out.

No checks that let a group sleep can close it. A group that has no call writes nothing between two checks. So its log is the same whether the cluster was down for all of that time, or for none.
In the second run the stream must end within a minute of its TTL, and so it does in the first. Only a write in every such minute tells them apart, and short outages add up unless there is one about every second.

A second attempt had that heartbeat: a check each second, which if it was late also gave back the second before it. These are the times for which an unused stream could be reached, on the real state machine in simulated time:

| TTL | outages | as it is | with the heartbeat |
|--:|---|--:|--:|
| 60 s | one of 12 s | 54 s | 66 s |
| 60 s | ten of 2 s | 49 s | 78 s |
| 60 s | thirty of 0.7 s, each between two beats | 45 s | 45 s |
| a day | one of an hour | 23 h 1 min | 24 h 1 min 2 s |
| a day | 0.3 s in every ten minutes | 24 h 18 s | 24 h 2 min 24 s |

It mends long outages, and still misses short ones. The last row stands for changes of leader in plain use, and breaks the promise that a TTL is a minute late at most. One stream with a TTL would also keep its group awake for good. So we left that out too.
To give back all the time since the last check, with no heartbeat, would break that promise by a quarter of the TTL.
What it would save is a stream that nobody has used for a whole TTL, although it could be reached at each of its checks.

**Test.** `streamapi.TestAnOutageBetweenTwoChecksUsesUpNoTTL`, expected to fail.
