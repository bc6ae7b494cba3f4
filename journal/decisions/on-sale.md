# The on-sale

**The problem.** With 250,000 reads of 50 seat maps a second, 10,000 holds and 20,000 watchers, p99 was about 100 ms by HTTP/2, in invalid runs.
With half of the calls by HTTP/1.1 it collapsed: 194,000 reads a second were answered at a p99 of 5 s, and 730,000 tries were refused. The goal is 50 ms, and 100 for watchers.

Runs are on a 32-core AMD EPYC VM that also holds the generator. Each row is one run, and † marks an invalid one. The trials' switches are not in the history.

    mayfly bench --routes 2000 --rate 2000 --past 0 --random-kills 0 --warmup 2s --duration 6s --scenario on-sale --sale-rate 10000 --gateways 14

## What was waste

| cause | how we knew | change |
|---|---|---|
| Each event woke its watcher's goroutine, 450,000 times a second | Watchers and their views were 18% of a gateway in a small profile | The view writes to every HTTP/2 watcher that has room. Only a slow one is woken, and it waits as before. Views are now 7 to 11% at full size |
| Each gateway was shown all 10,000 writes a second, to learn of changes that it reads 25 times a second | Counting: 140,000 decisions a second for 17,500 reads. The small profile hid this, since it shrinks with the square of the scale | While a log has over two writes for each read that its views could make, they are read at their pace, and the log is not followed |
| Headers that never repeat were sought in two tables, and compressed | 3 to 11% at each end | They go as they are |
| The generator made 900 bytes of garbage a call, and took five locks in other cores' caches | Counting | It uses its calls again, and keeps to one tray a core |

These four were measured only together, so the runs do not say what each gained.

| HTTP | gateways | write p99 | read p99 | watchers' p99 | cores: gateways, workers, generator, machine |
|---|--:|--:|--:|--:|---|
| both, before† (12 s, with a past and kills) | 14 | 5,145 | 5,145 | 733 | 8.7, 5.5, 7.1, 24.3 |
| both† | 14 | 84 | 86 | 98 | 9.2, 5.2, 8.9, 26.6 |
| both†, and the generator on ten cores of its own | 14 | 83 | 88 | 80 | 9.7, 5.4, 8.7, 27.3 |
| 2 | 14 | 47 | 50 | 60 | 8.0, 6.1, 7.1, 25.3 |
| 2 | **8** | 35 | 38 | 54 | 6.2, 6.3, 7.1, 24.0 |

The second and third were invalid only while the crowd came, and the generator dialled thousands of connections. It now dials them before the sale opens, but no run with both versions has been valid yet.

**Two wrong guesses.** We thought that the generator's threads waited behind the gateways that they had woken, but cores of its own changed little.
And we had added gateways to carry more reads. Each sends every map's read 125 times a second, however many share it, so fewer gateways share more and cost less.

## Against the roofline

[The roofline](front.md#the-roofline-of-a-read) is 7 µs for a read by HTTP/2, 31 by HTTP/1.1, and 2 for an event. That makes 2.7 cores of gateways by HTTP/2, and 5.7 by both. They took 6.2 and 9.2.

| of eight gateways, by HTTP/2 | share | µs each |
|---|--:|--:|
| reading and parsing a request | 30% | 7.1 |
| rendering and framing its answer | 20% | 4.7 |
| the rest of the courier's turns | 11% | 2.6 |
| writes to sockets, of answers, events and mail | 13% | 3.1 |
| an event | 11% | 1.4 |

No function of ours has over 3% by itself. With both versions, HTTP/1.1 is 41% of the gateways, or 29 µs a call, and system calls are 36% of the gateways and 43% of the generator.
So that half is at its roofline, and fills the machine.

## Still missed: half of the calls by HTTP/1.1

| tried, at `4c88dfd4` | write, read and watchers' p99 | the generator's lateness | cores that the host took away |
|---|---|--:|--:|
| ten gateways† | 121, 123, 141 | 20 | 0.6 |
| and a read shared for 12 ms in place of 8, with the generator's naps twice as long or more† | 75, 78, 87 | 14 | 0.1 |

The second saved no cores, and its gain may be the host's, so it was not kept. What is left to try is a generator on another machine, which would free eight cores.
[Performance](../measurements/figures-up-to-0.3.0.md#an-on-sale) has the runs by HTTP/2. Those also have gateways that collect their garbage on lent cores.

## In 0.4.0, the host decides

`scripts/peak.sh on-sale --duration 15s` had a write p99 of 72 ms, while its VM's host took 1.2 cores. These five ran in turn on one 32-core AMD EPYC VM, whose host grew quieter.
They had `--past 0 --warmup 2s`, and a patched generator that cut the first phase to 2 s and did not check the history. Waits are in ms.

| collections | cores taken | the sale's write p99 | the usual writes' | their slowest 1%: client, gateway, election, mail, store |
|---|--:|--:|--:|---|
| scattered† (late only while the crowd came) | 1.0 | 65 | 69 | |
| as they are | 0.6 | 63 | 67 | 21, 11, 12, 19, 17 |
| scattered | 0.2 | 51 | 53 | 18, 8, 8, 15, 15 |
| as they are | 0.1 | 47 | 49 | 15, 6, 7, 14, 16 |
| scattered | 0.1 | 41 | 43 | 12, 4, 8, 12, 15 |

**So the goal is met only on a quiet host, and with nothing to spare.** Each of the ten gateways is one thread that is 78% busy, and the generator takes 8 of the machine's 24 busy cores. The stages that grow with the host's share are those that wait for a gateway or the generator.
A gateway's profile is as flat as before: a quarter is system calls, and no function of ours has 2% by itself. Nothing was changed.

**Scattered collections were not kept.** Gateways with like loads all collect within 0.3 to 0.8 s of each other, every 4 to 5 s, and each borrows three cores for 20 to 90 ms. [The patch](../measurements/scattered-collections.patch) moves each collection by up to a fifth of its headroom, which spread them over 2 to 3 s.
Its runs are a little better than the host's share predicts, but five runs cannot show that. It would change the workers' collections too, and was not run at the peak.

*A wrong guess:* that those collections were the tail. In the quiet run without the patch, every second had a p99 of 35 ms or more, whether it had a collection or not.
