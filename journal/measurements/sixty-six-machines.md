# The peak on 66 real machines

One host cannot answer these questions. They were written down before the runs.

1. **Where does a write's time go on 66 machines in three zones, and what do fewer crews gain?** The goal is a p50 within twice the limit for the run's own round trips, and a p99 within twice that p50, on 22 cores.
2. **Why do routes stop with no fault (BJ4), when a zone leaves or returns (BJ2), and after a power cut (BJ1)?** The goals are 1, 3 and 5 s.
3. **Does one slow disk slow everyone (BJ3)?** That needs a control on the same hosts.
4. **Do the changes that follow reach those goals?** Old and new run in turn, on the same hosts.

## The runs

Each zone had 22 machines: three with a gateway (one with a keeper too), two with a mailbox server and four with a shard, of four cores, and thirteen with a launcher, of two.
Five more ran `mayfly bench --rate 40000 --past 0 --follow=false`. There were 2,000 routes, two-minute lives, random kills, cold starts, the bandwidth cap and the store's delay.

They are AMD EPYC VMs on shared hosts. Their packets go through tunnels that run on their own cores, so any two are at least 2 ms apart, and speeds vary between runs. Each machine timed five datagrams a second.
The shard's half of [an instrument](shard-trace.patch) split the store's stage. The machines' shares of time are from `/proc`. † marks a run in which a generator was late.

**The limit** for a write is eight mean round trips, 5 ms of injected delay and two syncs of 0.5, [as before](where-the-time-goes.md#the-first-table).

## The first table

This is `cb150877`, and that with [six crews](../decisions/fewer-crews.md). Waits are in ms.

| | 15 crews† | 6 crews |
|---|--:|--:|
| a datagram's round trip: mean, p50, p99 | 4.4, 3.0, 24 | 3.7, 2.6, 20 |
| the limit for p50 | 41 | 36 |
| **write p50, p99** | **119, 254** | **89, 239** |
| the typical write, and the slowest 1%: | | |
| client to gateway and back | 7, 17 | 7, 11 |
| an election, a queue or state | 0, 65 | 0, 104 |
| gateway to leader and back | 22, 66 | 15, 79 |
| telling the time | 14, 61 | 9, 80 |
| entry to commit | **75**, 125 | **58**, 123 |
| a frame's mean stay in its shard: the injected delay, the disk, the witnesses' save | 8, 3, 5 | 8, 3, 4 |
| **then the census** | **30** | **22** |
| cores: workers, `up`, shards, gateways, mailbox servers | 14.9, 4.8, 5.5, 4.3, 2.9 | 10.2, 5.2, 5.0, 4.1, 2.4 |
| all of Mayfly's cores; the tunnels' | 32.8; 26.8 | 27.3; 22.6 |
| the longest gap on a route, s | 1.0 | 2.1 |

What the machines did with six crews, in % of their cores, for half of them, 90% and the last:

| | busy | of that, Mayfly | disk in use | taken by the host | some thread waits for a core |
|---|---|---|---|---|---|
| 9 gateways | 44, 49, 49 | 14, 16, 16 | 1, 3, 3 | 5, 39, 39 | 27, 31, 31 |
| 6 mailbox servers | 44, 44, 44 | 13, 13, 13 | 1, 2, 2 | 5, 14, 14 | 28, 29, 29 |
| 12 shards | 41, 58, 59 | 14, 23, 25 | 62, 75, 75 | 2, 8, 25 | 25, 43, 46 |
| 39 launchers | 37, 66, 69 | 15, 30, 31 | 1, 1, 2 | 2, 12, 24 | 25, 50, 60 |

The rest of the busy time is sending: the tunnel and the kernel.

- **The machines mostly wait, and longest for the census.** After it come the five letters, which take 7.5 ms each for a round trip of 3.7.
- **The last writes are last** for an election after a kill, or because they met a machine whose host had taken its cores.
- **Two workers often share a launcher** while others are idle, since each keeper knows only its own. That added about 1 ms to such a machine's round trips, so we left it.
- **Workers beside their mailbox servers** were not tried. No machine here has both, and a mailbox server on every launcher's machine would have each gateway time 39.

**A slow disk does not slow the median (BJ3).** One shard's disk did 30 operations a second for 25 s. Write p50 was 88.6 ms before, 89.1 during that and 91.6 after. p99 was 239, 414 and 676.
But that shard never caught up, which is [DA1](../bugs/da1-a-shard-that-fell-behind-stayed-behind.md). It spoiled the zone's cut and the power cut that followed, and 211 routes could not be read back. So that run's answers were not checked. All of the other's were right.
