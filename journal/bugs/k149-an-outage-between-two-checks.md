# K149. An outage between two checks uses up part of a TTL

**Found by** reading, and then staged by a model tester on real processes, with a TTL of 60 s and the shards paused for 12 s.

**Cause.** This is left of [SM8](sm8-a-stall-ran-down-a-ttl.md). A group saw an outage only by a timer that was late, and a stream's timer was due at each quarter of its TTL.

**Two attempts were left out.** The rule was that time in which a timer is due, and none fires, is an outage. Since [TI5](ti5-short-ttls-on-a-slow-store.md)'s fix it counts nothing else. But it misses what lies between two checks.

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

**Fix.** We had held two promises equal, and the argument above shows that they cannot both be kept. A stream that ends early loses data, and one that ends late does not. So where the time is in doubt, a stream now lasts longer.

Version 3 of the streams has [a watch](../../internal/streams/watch.go) in each group that has a TTL. It fires a timer twice a second for the whole group, and adds up every gap of over a second between timers, whole, with the 800 ms for which a stuck leader still fires them. A stream's only timer is at its deadline, and first gives it what has been added since its last renewal.
It differs from the second attempt in two ways:

- **A check must be over half a second late.** A stall of 0.3 s then adds nothing, which keeps the last row within its minute.
- **A stall of under 2 s may go unseen.** A gateway waits 10 s, so it delays a call and refuses none. If it holds up the stream's own timer, the grace of SM8 still applies. No rate of checks sees every stall, so some such line is needed.

Our first version checked once a second, and allowed 300 ms. It passed in simulated time, but on real processes a pause of 12 s was given back about half a second short. An idle leader owes no commit, so it fires one more check however far into the outage that falls. With that in the test, ten outages of 2 s left a stream 40 s.

On the real state machine in simulated time, after a read that leaves no slack, and with checks that go on for 800 ms of each outage:

| TTL | outages | the stream could be used for |
|--:|---|--:|
| 60 s | none | 60.1 s |
| 60 s | one of 12 s | 60.4 s |
| 60 s | ten of 2 s | 61.1 s |
| 60 s | thirty of 1.9 s | 60.6 s |
| 60 s | three of an hour | 61 s |

| option | why not |
|---|---|
| Let the group sleep, and count that time | It is this bug: a sleeper's log is the same with an outage and without. |
| Let it sleep, and count none of that time | No stream of a sleeper would ever end. |
| Let keepers watch for sleepers | A keeper that is down sees nothing, and a group would need every keeper's word for the whole stretch before it ended a stream. It was not built. |

**Cost.** A group with a TTL commits twice a second, and does not sleep. In return a stream has one timer in a TTL, where it had five. A stream from before the upgrade gets a whole TTL at its first check, since nothing is known of the time before.

**Tests.** `TestAnOutageBetweenTwoChecksUsesUpNoTTL`, `TestNoRunOfOutagesShortensATTL`, `TestAnOutageBeforeARenewalIsNotGivenBack`, `TestAnUpgradeShortensNoTTL` and `TestAGroupMaySleepOnceItsLastTTLHasEnded`, in `streamapi`.
`streamapi.TestAnOutagePutsOffAnExpiryByNoMoreThanItsLength` now allows the 1.3 s that are in doubt before an outage. The tests' `stall` now fires the timers that it has held up as it ends, as a leader does, where it left them for the next call.
