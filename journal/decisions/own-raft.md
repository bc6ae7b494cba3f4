# One Raft of our own

## The problem

etcd's Raft needed seven workarounds here: for zombies, for storage that confirms out of order, for snapshots that do not go by mail, and more. It also took 32 µs of a booking's 449, and most of a worker's allocations.
A hand-written path round it had once saved that, and [sold a seat twice](../bugs/rc1-an-early-append-outlived-its-term.md). So [that path went](no-fast-path.md), and the peak was no longer held.

## The options

| option | result |
|---|---|
| keep the library | `BenchmarkCrew`, with its stand-ins for the store and the gateway, makes 295 allocations a booking. |
| feed it in bulk | A turn has about one entry for a group, so there is no bulk. A prototype took that benchmark from 297 µs to 289. |
| a fast path beside it | It is Raft written twice, which is how RC1 came about. |
| **one small Raft of our own, with the library as its oracle** | 102 allocations, and 214 µs in the prototype. |

[An earlier Raft of our own](peak.md) lost, since nothing but the seeds judged it. This one may stand only because of what judges it.

## What judges it

- **One path.** A peer's message, an append that came early, the node's own acknowledgment and each confirmed vote all enter by `step`.
- **The oracle.** `replica.TestRaftAgreesWithEtcds` calls replicas as a node does, and gives etcd's Raft every input too, through snapshots, restarts, handovers and letters that are terms late.
  They may differ in two rules, in both of which ours is stricter, and in the pace of appends.
- **Planted bugs.** Sixteen are guards. The simulator's seeds find eleven with no story to help, RC1 among them. **They missed the other five in the few hundred seeds that we tried,** and those are caught by the oracle.
- **[A review](../measurements/review-of-own-raft.md)** against the thesis, by a model tester, who planted 51 more.
- `mayfly chaos` ran 50 faults, and all five promises were kept. It met 20 of its 21 goals for time and size, on four shared cores. A soak of 2,000 fresh seeds had no failure.

The change altered what every seed draws, and three fixed seeds then found older faults: [YG1](../bugs/yg1-a-copier-mends.md), [YG2](../bugs/yg2-a-needed-worker-was-held-back.md) and [a wasteful listing](../bugs/a460-a-load-guessed-too-much.md#a-listing-guessed-too).

## What it gained

At the peak, [in two runs each](the-cliff.md#what-each-change-gained-by-itself), workers took 8.3 and 8.2 cores, for 9.3 and 9.7. That includes four small savings, whose own gains in time were [lost in the noise](../measurements/own-raft-step-by-step.md):

- The log remembers its last entries' sums. Working those out again read cold data sixteen times a booking, and was 4.7% of a worker's profile.
- A value with one put, or one delete, allocates nothing.
- Cues are read in place.
- An entry is made in a buffer that the worker keeps.

With the Raft alone, workers took 8.8 to 9.0 cores on a quiet host, and with the savings 8.5. Those runs were on different VMs.
