# A write's round trips

**The problem.** On [real machines](../measurements/real-machines.md#what-is-the-networks-doing) a write's median was one host's plus eight round trips, and its p99 was 84 ms for a goal of 50.
A letter costs one, since it passes a mailbox server. Two of the eight asked the time before the write was proposed, for the sake of [M10](../bugs/m10-two-frozen-machines.md).

**One is gone, and the goal is still missed.** [Clocks](../../docs/internals/clocks.md#the-time-is-told-while-a-write-travels) has the rule and its argument.

## The options

| design | trips saved | outcome |
|---|--:|---|
| Propose at once, and hold the answer until the time is told | 2 | Unsafe: see below. |
| The same, but a follower refuses a stamp that its own clock has passed | 2 | One frozen follower stores it, and may lead next. So three frozen machines suffice, of which only two are the route's. |
| The gateway cues one follower, which tells all the nodes. Each holds the entry until it has three clocks | 2 | Safe by reasoning, and not built. Entries would wait outside Raft on every node, and a leader that proved wrong would have to resign. A quiet route would take seven letters for four. |
| **The gateway cues two followers, which tell the leader** | 1 | Built. Only the way out of the lobby changes. |
| Looks 1.75 ms apart, for 4.75 | none | A shard's look already overlaps the store. On one host, with 200 nodes a worker, write p50 was 10.9 and 11.0 ms, for 11.8 and 10.6. That is within the noise, and took a sixth more packets. |

**Why the entry cannot be stored first.** That was our plan. Take an entry that is on B's record, and not on C's or D's, while A and E are out of reach.
It may have been stored by A, B and E, and answered, before everything stopped for 30 s. Its stamp must then stand. Or A and B hid a freeze of 30 s, and the call came after it. Its stamp must then not stand.
The records are the same in both. So what is stored must already rest on a majority's clocks, or take a second store call to say that it does.

## What each change gained

Fifteen machines ran as processes on four shared cores, with `--mailbox-latency 2ms,8ms` and the usual store. Each cell is one run of 8 s: p50, p99 in ms.

| | | `71ba4439` | with cues | and reads evaluated first |
|---|---|---|---|---|
| 20 nodes a worker, 400 writes/s | writes | 29.1, 40.4; 30.5, 44.3 | 25.7, 37.1 | 25.9, 37.4 |
| | reads | 21.2, 38.4; 22.5, 42.8 | 22.4, 45.3 | 21.5, 42.0 |
| | letters for a write and a read | 19.2; 19.5 | 21.5 | 21.5 |
| 200 nodes, 1,200 writes/s | writes | 32.4, 46.6 | | 28.8, 40.4 |
| | reads | 24.6, 38.1 | | 23.7, 35.1 |
| | letters | 12.6 | | 15.1 |
| 200 nodes, 2,000 writes/s, on nearly full cores | writes | 31.7, 45.1 | 30.7, 47.6 | |
| | reads | 24.4, 38.1 | 26.2, 43.8 | |
| | letters | 9.5 | 11.3 | |

With one node a worker, six routes and 120 writes a second, the two builds ran side by side on nearly full cores. Writes took 39.9 and 85 ms, for 45.1 and 102, and 21.5 letters for 19.4.

**Cues made reads slower,** which we had not foreseen. The writes' rounds had let reads out of the lobby too. Without them a read waited there for its proof, was evaluated late, and then waited for the commit of newer entries.
It is now evaluated when it comes, and only its outcome waits for the time.

**Cues are not shared, and rounds are.** So they cost letters as soon as writes overlap. A worker with few nodes asks for none once most writes would share a round. That limit is reasoned, and was not tuned.
A crowded worker still asks its own round as well, in frames that leave anyway, and takes whichever is first.

**A teller that has stopped** costs a write 4 ms and three round trips. A chosen peer that had stopped used to cost 80 ms.

## Mail within a zone

A lane already had a server in each zone, and listeners on all three. Senders all used the first. Each now uses the nearest that nobody finds slow, so with three zones a letter crosses between them two-thirds of a time on average, for four-thirds.
That took 40 lines. The price is that a zone's servers share the lanes by chance, and no longer evenly. One host cannot show the gain, since its kernel had no `netem`.

## On real machines

[Four runs on 42 machines](../measurements/ten-thousand-workers.md#cues-and-near-mail-no-gain-that-these-runs-can-show) showed no gain above their noise. A write's median came 2 ms nearer to a read's, for 3 to 5% more cores.
By their round trips we had expected 3 ms from the cues, and 3 to 4 from the nearer mail. **The latter did not show, and we do not know why.** One guess is that on so uneven a network some gateway always complains of each server, and complaints come before nearness.

## A guard that lost its teeth

`sim.TestARoundForOneRouteTellsNoTimeForALaterCallOnAnother` passed without its rule, since its first write now had cues and began no round. That write goes to a route that has never answered its gateway, so its leader is a guess.
Such a write now gets no cues, and the test is as it was.

## Fresh seeds

3,501 at `a7800a68` broke no rule of safety. One, 3284156842308271, was late: a leader waited for clocks after three of them had been upset, and its successor then replayed from a slow store.
No cue was sent in those five seconds. It was not traced further, and counts under [Z75](../bugs/z75-late-seeds-with-no-known-cause.md).
