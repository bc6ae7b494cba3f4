# Elections on evidence, and handovers

## The problem

Workers die all the time, so a leader must be replaced in 300 ms. But one store call in a
hundred takes 80 ms, an election is three of them in a row, and in a storm everything is
late at once. An election timeout short enough for the first would fire during the second,
and each needless term stops a route again.

Figures are from `mayfly chaos --routes 200 --rate 1000 --fill 200MB` on a 32-core AMD EPYC VM
that was busy with other work. [runs-of-recycling.md](../measurements/runs-of-recycling.md) has the runs and their commits.

## Evidence instead of a timer

Raft's election timer is off. A follower campaigns when it has a reason, and silence is only a
reason to ask. We did not build the plain timer to compare; the last row is what is left when
there is no evidence, and is the nearest thing to it.

| what the followers learn from | fault | the route writes again, median / worst |
|---|---|---|
| the keeper, told by the platform | `kill-leaders` | 110 to 198 / 144 to 562 ms |
| a ping that goes unanswered, prompted by a waiting call | `pause-leaders` | 548 to 555 / 708 to 720 ms |
| a ping, prompted by 1.5 s without a heartbeat | `backstop` | a leader within 5 s, on 150 routes of 150 |

A ping needs no store call, so a slow store cannot fail it. A leader whose own shard hangs is not
even replaced at first: it commits on its followers' disks (45 to 93 ms at worst), and then hands over.

Followers stand in a fixed order, 40 ms apart, skipping those known to be dead, and each backs one
candidate at a time. A route without a quorum only asks for pre-votes, which use no term. So a storm
costs a route a term or two, and none if its leader and a quorum live.

## Handover, or just dying

A retiring leader picks the follower with the longest life ahead, lets it warm its cache while still
serving, and only then tells it to stand. With `--lifetime 20s`, at fe07853, one run each:

| | write p99 | longest gap on a route |
|---|---|---|
| handing over (`--faults retirements`) | 37 ms | 101 ms |
| killed at the deadline (`--faults timeouts`) | 42 ms | 158 ms |

That is less of a gain than we expected, because the stand-in platform reports an exit at once. Where
nothing reports it, the second row becomes the 550 ms above. Handover stays for that reason, and because
it keeps every write under 150 ms.

## What the storm was really waiting for

The first storms on 1,000 workers took 1.2 to 3.7 s. We suspected the 200 MB: a cold leader and its
reads. A timestamp on every step showed that a new leader mostly answered 40 to 100 ms after it won, and that a
new worker could vote 50 ms after it started. **The time went on mail.** A vote took 100 to 300 ms to
arrive, because two mailbox servers of one core each had 300 connections to close and 300 to open.

| three storms each, one build | every route writes | write p99 over 10 s | load average |
|---|---|---|---|
| 2 mailbox servers | 2.6, 2.1, 2.5 s | 1,106, 770, 1,376 ms | 55 to 68 |
| **6** | 1.0, 1.1, 0.9 s | 195, 162, 143 ms | 50 to 61 |

`up` now starts one for every 160 workers (b702854). Give a cluster file at least as many.

**Once, it did not recover.** At a load average above 100 the routes were down for over a minute, and the
mailbox servers were seconds behind. Couriers repeated each waiting call every 400 ms, so the further behind the
servers fell, the more they were sent. Backing off would have cut that only by a factor, and delayed every honest
repeat. Now a call is repeated only when something sent after it has had a reply, which a queue cannot cause
(afcfd82). It has not happened again, but nor has the machine been that busy since.

Two smaller things. A slow read was repeated at each peer in turn every 15 ms, which is worst when the cause is
the worker's own cores or bandwidth; the wait now doubles. And our storm was not one instant: the admin port read
`/proc` between kills, so that workers about to die had time to win an election (a929b87).

## What an idle route costs

Evidence needs a heartbeat, a report and a test of the claim each second: 13 letters and 5 store calls a route.
That was 7.1 millicores, 4.2 of them in servers that woke for each one. Workers now tick at only ten moments in
the second, so the servers wake for many at once, and it is 4.7 on a cluster that has just started (29f805e). Just after
load it is still 6.2 to 6.6, against a goal of 5. Testing the claim less often would close most of that gap. We left it,
because it is how an idle node learns that its shard has restarted, and those seconds come out of the promised five.

## Left as it is

A new group is at about term 6 before it first serves. Its five empty records each rejoin, and each raises the term
once. That happens once, and the rejoin rules are not worth a special case.
