# Waking up costs more than working

## The problem

The baseline had the latency, and not the capacity. On a quiet 32-core AMD EPYC VM, 200 routes with one
node a worker took 22.6 cores for 4,000 writes a second, against a goal of 14. With shared workers,
20,000 a second took 21.9 cores at a p99 of 104 ms, and 40,000 collapsed (`6e429e0`, a few commits
after the baseline).

`perf record -a -g` showed no hot function. Consensus, the ledger and encoding were a fifth of a
worker's time. The rest was futexes, context switches and one socket write for each message. A third of
it was the Go runtime's monitor thread, which every ordinary system call wakes.

These VMs make that worse in two ways. Their kernel packs tasks onto few cores, so queues form from about
three quarters of the machine. And a page that is touched for the first time faults in the host.

## What was tried

Single runs of 10 to 45 s, so read them for direction. Goals were judged on the long runs in
[runs-on-one-machine.md](../measurements/runs-on-one-machine.md).

| change | commit | before | after |
|---|---|---|---|
| socket calls that leave the monitor asleep, and naps | `0543029`, `b0812b8` | workers 1.69 cores, at 1,000 writes/s on 50 routes | 0.89 |
| one core for a mailbox server | `b0812b8` | 0.66 cores, same load | 0.47 |
| one core for a shared worker | `b0812b8` | 2.95 cores and p99 133 ms with two, at 7,000 writes/s on 8 cores | 2.07 cores, 45 ms |
| HTTP/2, many requests to a system call ([gateway.md](gateway.md)) | `0b4a4ce` | gateways 5.6 cores at the peak | 1.6 |
| **lost:** huge pages for the heap | `e5d4637`, removed in `7a06c22` | 19.8 cores, p99 50 ms at the peak | 18.8 cores, 60 ms |
| compacting later, in larger blocks | `9ab83de` | compaction was two fifths of a shard's time; shards 7.0 cores | 5.3 to 6.1, in shorter runs |

**The nap** is the main idea. A busy loop takes one turn a *period* and sleeps in between. On one core
that sleep is deaf: letters gather in the kernel and wake nobody, and the next turn reads them with one
call and answers each peer with one letter. A quiet loop does not nap, since there it would only be one
more wake-up. A booking crosses six napping loops, so the period is a straight trade. At the peak:

| worker's period | nodes a worker | cores | write p50 | write p99 | commit |
|---|---|---|---|---|---|
| 1 ms | 334 | 19.8 | 29 ms | 50 ms | `24b4996` |
| 1.5 ms | 334 | 20.3 | 29 ms | 66 ms, over 70 s | `5cbc45d` |
| 1.5 ms | 400 | 16.8 | 28 ms | 51 ms | `7a06c22` |
| 1.5 ms | 400 | 19.6 | 35 ms | 122 ms, on a busy host | `7bd8070` |
| **2 ms** | **400** | **14.9** | 32 ms | 54 ms, over 44 s, and 51 to 56 in every 5 s | `9ab83de` |

2 ms won for its slack: it is the only setting at which the machine stays under the point where queues
form, and the only one whose p99 held still. **That did not last.** It was a 44 s run on a good host, and we
went on to spend its slack on earlier repeats and a shorter period for gateways. Four-minute runs of the result
took 20 cores and missed the goal by far ([runs-on-one-machine.md](../measurements/runs-on-one-machine.md)).

## How many nodes should share a worker

| nodes a worker | workers | letters a write | what happened at the peak |
|---|---|---|---|
| 1 | 10,000 | 9.3 | does not fit one machine: 2.9 cores for each 1,000 writes/s ([runs-on-many-machines.md](../measurements/runs-on-many-machines.md)) |
| 250 | 40 | 2.0 to 2.7 | over the machine's CPU time, before HTTP/2 |
| **286** | 35 | 2.0 | the best over minutes: p99 68 ms in 120 s, and 64 in 240 |
| 334 | 30 | 1.6 to 2.4 | p99 68 ms in 120 s, with a 1.5 ms period |
| 400 | 25 | 1.3 to 1.9 | the cheapest and best in short runs; p99 139 ms or more in four minutes |
| 500 | 20 | 1.4 to 1.5 | the worker that leads the hottest crew runs out of its one core: p99 146 and 185 ms |

Against that, a kill takes more with it. Leadership gathers on a crew's youngest worker, so one kill in
five costs 400 routes an election at once. The longest gap in a two-minute run with kills was 0.8 s
(we did not trace it to a kill), where a lone node's death as leader costs about 0.1 s. A planned handover had the same fault
in small: an heir that took 334 leaders in under two seconds had no time to serve them, and p99 passed
100 ms each time. Leaders now move 25 ms apart (`6911ad8`).

## Wrong guesses

- *More cores for a process can only help.* Every server here was cheaper and faster on one, until it
  filled it. An idle core is woken for each small piece of work.
- *A nap costs half a period.* It costs nearly a whole one, since the turn's own length comes on top, and
  at first it cost more. An alarm that rang during the nap started a turn before the runtime had looked
  at the network (`7a06c22`), and a writer that yields once to gather a batch ended up behind the nap
  (`5d9f5e5`). Mending both, with a slightly shorter period, took 1.4 ms off the median.
- *Huge pages suit a heap that is touched all over.* They save a core, and each fresh one stalls its
  process for milliseconds.
- *A short run tells.* We chose 400 nodes a worker from runs of under a minute, before compaction, handovers
  and full caches had begun.
- *The load generator is not part of the problem.* It shares the machine, and over HTTP/1.1 took 3.5 cores.

## What to try next

Spread a crew's leaders over its workers, and use fewer, larger crews. The leader's turn is the longest,
and a booking waits for it twice. It would cost more letters, and more frequent handovers.
