# The simulator

A seat sold twice ends the product, and the bugs that could do it need three or four faults within
milliseconds of each other. Real processes meet such a schedule too seldom, and cannot repeat it.
[internal/verify/sim](../../internal/verify/sim) runs the real workers, nodes, snapshots, ledger, keepers and couriers on
simulated time, store servers, mail and function platform. What it checks is in
[docs/internals/safety.md](../../docs/internals/safety.md), and what it found is in [bugs.md](bugs.md).

## Figures

With `make soak` on some 150 four-core AMD EPYC VMs, at about 20 ms of CPU a seed:

| commit | fresh seeds | failed |
|---|--:|---|
| `1206f33` | 2,137,924 | 22, all for taking over 5 s to recover, and none on safety. They had two causes, both in [bugs.md](bugs.md) |
| `b49f332` | **1,416,761** | **none**, in 4,214 simulated hours and 92.7 million client operations |

In the second, every route answered a write within 1 s of healing in 1,276,120 seeds, within 2 s in 133,063,
within 3 s in 7,444, within 4 s in 133 and within 5 s in one. So the bound holds, and a longer soak may yet pass it.
[soak.txt](../measurements/soak.txt) says how often each fault and each rare path was reached.

In a fifth of the seeds the clients stay silent until there is a leader, which has its own limit of 5 s;
for those, the time above starts at that leader.

`make guards` removes guards in 66 ways, and a check or a test catches each. At `7b1d6d5` it took 42 s on six cores.

## Decisions

**Each seed picks its own faults.** A seed leaves most of the 45 kinds out, and draws the rates of the
rest over orders of magnitude. Strikes land in the middle of a turn, just before or after a send or a
store call, and are likeliest at votes, claims, deletes and rejoins.

**Check the cause, not only the symptom.** Three of five disks must hold a committed entry, so a node
that forgets one does visible harm only after two more faults. The simulator therefore looks at the
disks after every write. Likewise a node reads a missing table from a peer, so only a look at its
partition shows that garbage collection took too much. Where a guard has a check aimed straight at it,
the guard suite turns that check off and demands a consequence.

**Plain chance was not enough for the rejoin rules.** Each of the 15 removals that were left to the seeds was
caught by seed 103. But of five that were left to stories, 4,000 seeds caught one:

| removed | 4,000 seeds | story |
|---|---|---|
| a rejoin waits for the raised term | seed 1,337 | caught |
| a rejoin raises the term | missed | caught |
| votes are confirmed | missed | caught |
| suspects witness only in unchanged epochs | missed | caught |
| a suspect record proves no read | missed | caught |

That is with a quarter of the seeds concentrating on lost disks. So the soaks above say little
about those rules, and [search.md](search.md) tells what we did about it. A story moves no timer and
calls no private method. It only holds back mail and store calls, and lets the real code walk into the trap.

**Guards are removed in the compiler's overlay.** A switch in the code would be one more way to lose
a booking. A text patch can go stale instead, so a plain `go test` fails when its text has gone.

**Porcupine is given the order.** The first version let it search, and at least a dozen of the first 81 seeds
ran out of their minute: when fifty reads and repeats wait out one fault together, they commute, and it
tries their subsets. Answers carry indexes, so the one order worth trying is known, and Porcupine checks
that order against real time and the ledger. That can reject a good history but never accept a bad one.

**Slow parts are modelled where they are slow** ([slow.go](../../internal/verify/sim/slow.go)). A stutter withholds a process's turns, and a lag
holds all that a host sends. Loss is shown as TCP shows it: nothing is lost, and a connection stalls until a later packet reveals the gap, or else for 200 ms.
`go test -v -run TestSlowParts ./internal/verify/sim` measures each. Before anything avoided them, write p99 in ms was:

| | none | a tenth of the leaders stutter | a shard stutters | a machine sends 60 ms late | a machine loses 5% |
|---|--:|--:|--:|--:|--:|
| simulated | 27 | 72 | 32 | 147 | 320 |
| real processes | 28 to 34 | 72 to 76 | 35 to 46 | 161 | 53 |

Loss is worse here, probably because at 200 writes/s a connection is too quiet to reveal its gaps. Mailbox servers are not simulated, so none can be slow.

**Lower the limit to find the tail.** No seed missed 5 s, but the count of seeds fell only about
fifteenfold with each second, which promised several misses in a million. Running with 3.3 s showed two
more delays in the keeper, both now fixed.

## Where we blamed the checks

For a while three were eased. A review put them back, and each time the system was at fault.

- *Logged time is never more than 2 s behind* was skipped in runs with a slow clock, since a leader that
  hears three clocks cannot tell one slow from two fast. True, but it can ask a fourth, and it can wait.
  The fourth clock also gives away a freeze during which the wall clock was set back by just as much.
- Store pages of one item, and a crowd that overloads a route, were made to end at healing. Neither is a
  fault. With both back, 1 seed in 8,000 missed 5 s: a long log was read a page at a time, and then large
  writes kept a small one out.

One flaw was the simulator's own. When a gateway died, a client began again once for every try that it
had ever made there, so 800 calls grew to hundreds of thousands, and the run hit its limit of events.

## What it leaves out

- Everything with a socket: HTTP, NATS, the store's wire protocol, Pebble, the launcher. `mayfly chaos`
  and the conformance suites cover those. Only the store's fence is shared with the real shards.
- The shards' copies of the catalog, and the loop in which a keeper's process calls the catalog's client. In the
  seeds that have a catalog, the routes' 5 s begin once the keepers have read it, and no fault stays.
- In the other seeds, the catalog's workers. Keepers launch them all the same, and [blame the hosts](../bugs/a443-launches-that-are-never-heard.md) for their silence.
- CPU time, and the bandwidth of anything but a worker's way to the store. Snapshots are made deep by dividing their thresholds, not by being large.
- Rollbacks of a majority, which nothing can detect. A majority that is empty or damaged is simulated.
- A bug in the ledger itself, since the model runs the same one. `ferry` and `mayfly check` have models of their own.
