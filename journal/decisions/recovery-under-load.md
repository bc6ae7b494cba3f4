# A backlog waits in the gateway

[The rules for refusing](flood.md) have since changed.

## The problem

When 30% of the workers were killed at the peak and cores were short, routes stopped for up to 10 s, and waits never became normal.
Three cores show the same, with 500 routes at 5,000 writes a second, generator included. That run fell behind even before its first kill:

| seconds | writes decided a second | tries a second | cores of the gateways and the generator | of the workers | longest wait of a route for a hold |
|---|--:|--:|--:|--:|--:|
| 4 to 14 | 4,367 | 21,000 | 1.13 | 0.90 | 5.9 s |
| 34 to 44 | 2,658 | 51,000 | 1.66 | 0.63 | 27 s |

The gateway had two places for a backlog, and both were dear. Let in, it filled the workers' turns and the mail, where votes and probes wait too. Refused, it came back several times a second.
And a refused hold had only its luck against the retries of everybody else, which made the long gaps. [The shedding](overload.md) chose between the two by a dozen rules, and [the turns](../bugs/g10-a-backlog-that-feeds-itself.md) softened its mistakes.

## The design

There is a third place. A call that waits in the gateway costs only memory, and nobody retries it.

- **Each worker has [a window](../../internal/groupclient/window.go).** Every reply says how late the worker's turn is. Over 15 ms narrows the window, and less widens it.
- **Calls wait at [a gate](../../internal/groupclient/gate.go),** in a line for each route. Routes take turns, eight calls at a time. So each route goes on writing, and a backlog shares entries, which makes it cheaper than the load that caused it.
  A new leader gets its route's calls through its window too. A route with eight overdue calls and no answer is sent no more.
- **Only [an overload](../../internal/groupclient/overload.go) is refused:** over a second in which clearly more came than was answered. The newest calls then go first, so those that are answered stay quick.

It is in the courier, so it runs in the simulator, and in the library's clients. `gateway/adaptive.go` and `gateway/backoff.go` are gone, with their surges, aims, light loads, futility, outages, storms and turns.
Holding a call back by mistake costs some milliseconds, where refusing it cost a retry. That is why the rules could be few.

## What it gained

These are storms on three cores, generator included, with 300 routes at 5,000 writes a second and the same seed. Each is one run, of the first form, which went by the trip. The second of the three storms killed no leader.

| | longest wait for a hold, ms | write p99 of those 8 s | refusals |
|---|---|---|--:|
| shedding | 757, 545 | 1,245, 1,606 | 57,330 |
| windows | 236, 307 | 114, 174 | 0 |

At the peak on 20 cores, the old design decided about 23,000 writes a second, and routes waited 7.2 and 10.3 s. The new one decided about 41,000, and they waited 2.4 and 3.2 s.
Those were quiet routes, probably behind 200 other lines at the narrowest window. So a window now also has a place for every third line.

## What lost

None of these is in the history. The model is that of `gateway/overload_test.go`.

| tried | what happened |
|---|---|
| **The trip as the signal:** the wait, less how long the leader had the call. It would see a queue in the mail too. | On real processes it did as well as the lag. But a late network looks like a queue. Five ways to learn the network's share each failed some test: 100 to 20,000 refusals on a late network, or a p99 of 0.5 to 5 s after a stall, whose queue passed for the network. The lag passed those at the first try, in a third of the lines. |
| The newest call always goes first. | After an outage of 4 s, the oldest calls timed out while the backlog drained. |
| The oldest goes first unless the line grows. | After an outage of 15 s, **nothing was answered for 30 s.** Each call was sent just before its deadline. So a line whose oldest has under a second left goes from its newest. |
| Refuse all that has waited a second in an overload. | Clients that never give up kept that going: a backlog of 30,000 grew to 47,000. |
| Refuse only while a tenth more than usual is answered, or 16 calls for each answer above the usual. | The refusals used up all that was spare, and a backlog of 5,600 was still there after 20 s in some seeds. Now, once less than usual has been answered, only 2,000 a second are refused until the backlog has gone. |
| Keep the room of 12,288 calls, and the turns for the rest. | The backlog of 15 s grew. A refusal that is kept back holds a call open anyway, so it may as well wait for an answer. |

We did not build a worker that puts recovery before calls within its turn. With the backlog outside, its turns are short, so the order should hardly matter.

## Restarts

We timed each step of 2,505 nodes after a kill of every shard, with 500 routes at 3,500 writes a second on three busy cores. Each is one run, in seconds after the kill.

| | nine in ten had claimed again | had rejoined | nine leaders in ten were ready | longest wait for a hold |
|---|--:|--:|--:|--:|
| each node finds the restart at its own tick | 2.4 | 3.4 | 4.9 | 6.2 |
| one node tells the rest, and a route that was down writes first | 1.3 | 2.5 | 3.4 | 4.8 |

After a kill of everything, the catalog's workers started at 1.1 s and the routes' at 2.0, because a new keeper gave the catalog a second before it read the copies. It now gives it a quarter.

## What it costs

- In an overload a 429 takes 0.1 s, where it came at once. If the gateway's own turns are late, most take 0.6 s or more. When all but 2,000 a second waited so long, the model's refusals went on for seconds after an overload.
  But with eight quick refusals for each answer whatever the gateway's lag, two storms at 7,500 writes a second on three cores had gaps of 2.5 and 16 s, against 1.4 s in a run without, and the flood below fell to 1,375.
  In the run with 16 s the cluster was behind from its first second, on a very busy machine, and came to decide almost nothing. We did not trace that.
  With the test of the gateway's lag, the gaps were 1.9 s and the flood decided 3,090, in one run each. That load no longer fitted even before the kills, and the cores' speed varied, so these runs rank little.
- A shard or mailbox server that is overloaded by itself, beside workers with cores to spare, narrows no window until waits pass 1.3 s.
- A gateway may hold 131,072 calls, where it held 12,288 and as many refusals.

**A flood is not mended where the gateway shares the workers' cores.** One core carried at least 4,250 writes a second. Offered 9,000 by customers who try three times, it decided 2,070, and the old design 1,316.
Offered 10,000 by customers who retry every 0.1 s, it decided 1,435. Ending the bulk of the refusals once they cost a quarter of the answers made that 2,195. None of these runs was normal again when it ended, 7 to 9 s later.
A refusal costs about a quarter of an answer, and the profile is flat. So at three times the load, even one refusal for each customer would leave only two thirds.

[G10](../bugs/g10-a-backlog-that-feeds-itself.md) stays open. A gateway must end each call within 10 s, so the model's 90,000 customers cost 8,400 answers a second, or 0.59 cores, and it has 0.57 to spare.
