# The cliff at the peak

At `17bf798e` the peak was normal for seconds, and then had tens of thousands of calls waiting. We looked for whatever makes a late turn dearer than a punctual one.
**We found two things. One was a gate that shut after any late turn, and is mended. The other is that a turn's cost grows with its lateness, and only less work for each booking mends that.**

## How we looked

Each worker, gateway, mailbox server and shard noted its counters four times a second, and a script added each thread's wait for a core. [The instrument](../measurements/instrument.patch) is a patch, and no part of the product.
The runs were on 32-core AMD EPYC VMs with nothing else on them, with one burst each and no past:

    mayfly bench --routes 2000 --rate 40000 --lifetime 2m --warmup 4s --duration 20s --past 0 --seed 7

Their hosts took up to 8 cores away (*stolen*), and that decides a run's p99 more than any change here. So each figure has its own. † marks an invalid run. No answer was wrong. Waits are in ms.

## One bad second

These are two seconds of one run† of the code before any speed work, with 2.6 cores stolen. Waits are a write's means.

| | a calm second | the worst, in the burst |
|---|--:|--:|
| write p50, p99 | 52, 90 | 84, 672 |
| at the gate | 0.1 | **49** |
| in the mail, both ways | 10 | 22 |
| until committed | 39 | 48 |
| most calls at one gateway's gates | 38 | 1,230 |
| a worker's longest turn | 21 | 65 |
| the busiest worker's share of a core | 0.67 | 0.78 |
| threads waiting for a core | 12 | 15 |

No loop was full, and ten cores were idle. Yet the gate held calls for longer than the rest of their way.

## The gate

A reply says how late its worker's turn was, and each that was over 15 ms late cut the window to what was in flight. But a turn's replies come together, and each leaves one fewer in flight.
So one late turn took the window from 128 to its least, 8. It needed three round trips to open again. The calls that had waited then came in a heap, which made the next turn late.

A late turn leaves no queue, since it takes every letter that has waited. So the window now narrows only once every answer for 100 ms has met one, as CoDel goes by a queue's least delay and not its most.
And it narrows from what was in flight when a call last passed. Nothing else changed, and the models of overloads and outages in `gateway` pass as they were.

| in turn, with our Raft and the new witnesses | write p99 (stolen cores) | mean wait at the gate |
|---|---|---|
| before | 399† (2.6), 117† (0.5), 100† (1.4), 51 (0.1) | 3.9, 1.0, 0.1, 0.0 |
| after | 99† (1.1), 68 (0.8), 84† (0.7), 49 (0.1) | 0.1, 0.2, 0.0, 0.0 |

So it gains nothing on a quiet host, and takes the gate out of the tail on a busy one. The ranges overlap, and the hosts' share differs, so the mean wait at the gate is the better evidence.

## What is left: turns that grow

We timed each callback of every turn of over 15 ms. They had no culprit: letters were 42%, proposing 18%, sending frames 10%, as in any turn. A tenth fell in a collection.
But they had only 40 to 60% of their time on a core. **A worker that needs 0.6 of a core, and shares one, falls behind, and its next turn is longer still.**
Its cost is by the message, and a route has too few calls for them to share an entry, so a long turn is hardly cheaper for each call. With two crews the long turns had 70 to 90% of a core, and simply needed it.

Gateways are worse off. On a quiet host they spent 7% of their time in cycles of over 4 ms, and workers 2.5%. A booking passes through both.
So the p99 needs loops that take well under half a core in a burst, and no more of them than now. That is work on [the worker](own-raft.md) and on the gateway.

## What each change gained by itself

Each build ran twice, in turn, for 17 s. *Main* has the fixes and the shop. The host was busy, so only the medians and the cores say much.

| build | write p50 | write p99 | stolen | cores | workers' |
|---|---|---|---|---|---|
| main | 71, 43 | 684†, 230† | 3.8, 2.0 | 19.5, 19.8 | 9.3, 9.7 |
| main, with our Raft and its four savings | 32, 34 | 114†, 109† | 1.8, 2.3 | 18.9, 18.7 | 8.3, 8.2 |
| main, where a call takes effect when its delay ends | 70, 69 | 305†, 219† | 1.4, 0.8 | 19.9, 20.5 | 9.7, 10.1 |
| that, with the step in the commit | 27, 31 | 104†, 340† | 0.4, 0.8 | 20.5, 20.5 | 9.9, 9.9 |
| that, with the witnesses' new core | 42, 62 | 465†, 610† | 3.3, 2.8 | 19.1, 19.6 | 9.1, 9.5 |
| all of those, and the gate | 30, 24 | 223†, 67 | 2.9, 0.3 | 18.4, 19.5 | 8.0, 8.5 |

**The honest delay alone about doubles the old rule's median,** to 69 ms on a host that was nearly quiet. The step in the commit more than wins that back.
With everything, a shard holds an answer for 2.4 ms on average, and a calm second on a quiet host has a p50 of 22 and a p99 of 33 to 38.

**The honest delay and the new witnesses are not merged:** a model tester found four faults in them. Without those, but with [less garbage in the gateways](gateway-garbage.md) and the usual past,
`a6481d01` had a write p99 of 36, 40 and 36 on 19.2 to 19.5 cores. In turn with it, `17bf798e` had 167†, 121 and 94 on 20.6 to 21.2. No run had over 0.4 cores stolen.
On another VM, `01d61a46` had 40, 42 and 36, and `17bf798e` 227†, 66 and 63.

## What lost

Each is one or two runs with all of the above, but for the first three, which lacked the new core and the gate, and whose like had 23, 51 and 25, 92†.

| tried | write p50, p99 (stolen) | why it lost |
|---|---|---|
| 400 MB more heap for each loop | 26, 155† (0.0) | Fresh pages cost more than the collections that they save. |
| two cores lent to a collection, for four | 22, 48 (0.0) | no difference |
| turns of 1 ms, for 0.5 | 24, 56 (0.0) | It saves 1.5 cores, and no tail. |
| eleven gateways, for eight | 28, 118† (1.2); 84, 1,155† (4.3) | They take 0.7 cores more, and are three more threads. |
| two crews | 25, 75 (0.8); 29, 266† (1.7) | It saves 1.5 cores, but calm seconds then have a p99 of 40 to 140. |
| five rides, and shards that tick twice as often | 28, 83† (1.6); 49, 338† (4.7) | A frame took no less, on a fifth more bytes. |
| a turn's slice of 4 ms, for 25 | 26, 69 (1.2); 23, 127 (0.2) | Not decided. Long turns fell to under half, but one second had 258 ms, which was not traced. |

## Wrong guesses

- *Collections make the tail.* They take 1.5% of a loop's time, and a tenth of its stalls.
- *Frames that ride again feed the jam.* In bad seconds fewer bytes went to the shards, not more.
- *A hot route's merge or a replay makes the turns of 55 ms.* Those are two slices of ordinary work.
