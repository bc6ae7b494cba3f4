# A late answer brings no further work

**Problem.** 160 machines on four cores did not start, and smaller clusters stayed down after a burst ([QO4](../bugs/qo4-many-machines-on-four-cores.md)).

## What filled the cores

A build counted each call, datagram and dial by kind, beside `perf`. The host was shared, and the same work took up to twice as long from one minute to the next. So each figure is of one run, and no change was timed by itself.

| a second, 160 machines that never became ready | before | with the connections mended | now, in the deepest overload |
|---|--:|--:|--:|
| new connections | 200 to 2,900 | 1,900 to 2,500 | 20 to 400 |
| questions of censuses | not counted | 16,000 to 20,000 | 150 to 1,300 |
| calls in place of datagrams | 300 to 700 | 1,000 to 2,000 | under 110 |
| reads of shards by `up` | not counted | 1,100 to 3,600 | 50 to 550 |

The profile is flat. A datagram and its answer cost some 100 µs, a call 1 ms and a connection 2 ms, mostly in waking a cold process. Go's scheduler and its monitor thread take a quarter to a third of all.
Each machine gets an equal share of the cores. So the chiefs, which have the most to do, are seconds late while the median machine takes 30 ms.

Each of these did more when answers were late:

- A call that timed out lost its connection, and its server's idle ones. A handshake was given up after 1 to 3 s, and a sentinel was posted after 0.5 s.
- Launchers asked nine chiefs the time in place of four, and machines five seeds in place of one.
- Shards left their chief, repeated every question and called every member. A claim or vote that timed out came again, and waited for a later canvass.
- A shard looked at thousands of held answers every half millisecond, which took 9% of the cores.
- Workers dialled every mailbox server, and hubs pinged more.
- In a founding every machine polled the catalog's shards.

## Choice

**Calls clock themselves.** One whose time is up keeps its connection for ten seconds, and its answer is read. Idle connections are passed over while it lingers, and dropped only if it never ends.
Routine callers, to whom silence is a safe answer, use a *polite* client, which sends nothing to a server that owes it an answer. Those are the time checks, the fetches of counts, and the polls of machines that are no seeds. They need no sentinel.
The witnesses' own calls keep theirs, since a machine that is resumed from a snapshot must find out at once that a connection is stale.

**Datagrams share one slack,** which each shard takes from the median chief's answers to its looks. Petitions carry it to the chief, and that passes the median on to its relays. It spaces every kind of round.
It also gives each machine more time. Before, an overloaded census passed after 100 ms with most machines unheard.

## Runs

The cluster had 50 routes at 20 writes a second. A burst was 15 s of 60 busy loops, of 300 writes a second, or of both. These are the seconds until every route had decided a new write.

| build | ready | after the loops | after the writes | after both |
|---|--:|--:|--:|--:|
| before | never, in 60 s | | | |
| connections mended | never, in 45 s, twice | | | |
| a slack by the median of the whole circle, up to 400 ms | 23; 90; once never | over 30, twice | | |
| a slack by the median chief, up to 1 s | 44; 78; once never, in 100 s | 7.0; over 30 | 0.7 | 9.4 |
| that, kept while late chiefs drop their questions | 35; 59 | 5.5, 8.2; over 30 | | |
| **that, with up to 10 s of patience for the chief** | 35 | 13.7, over 30 | 1.3 | |

The quick recoveries came while the host was quicker. In the slow ones some routes had begun to write after 25 s.
With 96 machines and both bursts, the old build took 7.4 s. An early trial, whose slack was stuck at its most by mistake, took 4.7 and 0.9 s on a quiet host.

## The price

`BenchmarkCensus/66` gives the same figures in all five of its networks, since none brings a slack. At first a [slow](../bugs/db1-a-slow-network-passed-for-an-overload.md) or [lossy](../bugs/db2-lost-datagrams-fed-the-slack.md) network did.
In an overload a write takes 0.3 to 1 s.
The runs above also had counts and fetches up to 2 s apart, and gaps closed up to 9 s apart. How far a disk can go back unseen rests on those, and any fetch of over 20 ms spaced them, on a slow network too.
All three are a second apart again. In a deep overload that is up to twice the calls for counts and fetches, and one more connection a second for each machine that has missed counts.
With that and the slack that allows for distance, 160 machines on four cores were ready in 101 s, and without them in 85 s. That is one run each on a busy host, and the bursts were not run again.
The runs above also spared late machines every call. That [gave up a protection](../bugs/da2-an-overload-hid-a-machine-whose-datagrams-had-stopped.md), and was taken out.
A dead server behind a proxy is left by a polite client after 10 s, and by a sentinel or a mail line after 8 or 15 s if several are silent. It was 2 or 3 s.
The runs also gave shards and mailbox servers 10 s for a proof. That [kept routes down behind proxies](../bugs/dd4-a-proxy-held-a-dead-handshake.md), and was taken out, so a starved cluster may do worse than they show.

## What failed, and what is left

- **The median machine** shows no overload, as [the last try](pacing-censuses.md) had found. Unanswered questions count only once late answers have begun a slack, or a firewall would pass for an overload.
- **One processor for each `up`** gained nothing: 0.90 cores for 11,700 datagrams a second, and 0.98 for 13,600.
- **An idle `up` costs what it did,** about 14 ms a second among 64 or 96 machines. Most of that is censuses, since idle workers call their shards. Every process also reads `/proc` each second, for the NATS server's package.
- **In the slow recoveries** the witnesses ask 3,000 to 7,000 questions a second. The gateways send 3,000 letters for 20 writes, launchers ask the time 250 times, and keepers distrust launchers that take 500 ms.
- **Not built.** Counts by datagram, which would save 540 calls a second among 32 shards. One canvass for many shards: canvasses are most of what is left in an overload.
