# Half of the peak's cores go on turns

After [the cliff](the-cliff.md) was mended, and with [the honest delay and the new witnesses](witness-core.md), the peak had a write p99 of 47 ms or more on 19 cores. We took it for a matter of what each booking costs.
**But half of the cores do not depend on the load.** So we made turns cheaper, and took two gateways away. The targets of 28 ms on 15 cores, and 20 on 10, are still missed.

All runs were on 32-core AMD EPYC VMs with nothing else on them. Unless a row says otherwise, each is one run of this, with one burst and no replacement:

    scripts/peak.sh peak --warmup 4s --duration 20s --past 0 --seed 7

*Stolen* is the cores that the VM's host took away, which still decides a tail more than any change here. † marks an invalid run. No answer was wrong. Waits are in ms.

## How we knew

| writes a second, at `b1fbd386` | p50, p99 | gateways' cores | mail's | shards' | workers' |
|--:|---|--:|--:|--:|--:|
| 10,000 | 16.6, 23 | 2.6 | 1.4 | 3.6 | 5.0 |
| 20,000 | 17.9, 29 | 3.6 | 1.6 | 3.9 | 6.3 |
| 30,000 | 20.4, 34 | 4.7 | 1.7 | 3.9 | 7.8 |
| 40,000 (1.2 stolen) | 24.8, 55 | 5.1 | 1.6 | 3.9 | 8.3 |

That is about 10.7 cores with no load, and 2.1 for each 10,000 writes. A loop wakes every half millisecond whatever it has to do, and sends a letter to each peer and a frame to its shard.

## What each step gained

| commit | what it adds | p50, p99 (stolen) | cores |
|---|---|---|---|
| `b1fbd386` | | 23.8, 47 (0.6); 24.3, 48 (0.7); 26.6, 146† (0.7) | 19.1, 19.5, 20.1 |
| `78c7f403` | [shards wake on a commit; copies have no bodies](the-wire.md) | 22.8, 43 (0.6); 23.9, 48 (1.2); 28.2, 67† (2.6) | 18.9, 18.7, 18.2 |
| `3a06c0bf` | shards sync on their own loop; [the gateway's poller](gateway-cost.md) | 22.3, 39 (0.8); 27.9, 58 (2.7) | 17.3, 17.1 |
| `8a59cf28` | [a cheaper worker](a-cheaper-worker.md) | 19.5, 31 (0.1); 22.7, 47 (0.3) | 16.6, 17.9 |
| `2532e6ea` | mail rounds of 0.2 ms; six gateways; journeys (other seeds) | 17.3, 27 (0.0); 17.8, 28 (0.0); 18.8, 30 (0.1) | 15.8, 16.2, 16.7 |
| that, where no answer waits for a witness, which is unsafe | | 16.1, 25 (0.0); 16.1, 25 (0.0); 23.6, 70† (1.7) | 15.9, 15.9, 17.9 |

So on a quiet host the witnesses now cost a write 1.2 to 1.7 ms at the median.

## How many loops

| at `8a59cf28` | p50, p99 (stolen) | cores | at 60,000 a second, a little later: p99 |
|---|---|--:|---|
| eight gateways, three crews | 19.5, 31 (0.1) | 16.6 | 465† (2.6) |
| **six gateways** | 24.3, 42 (2.2) | 15.8 | 73 (0.1) |
| five | 18.6, 29 (0.1) | 14.9 | 93 (0.3) |
| eight gateways, two crews | 19.1, 31 (0.0) | 13.7 | |
| six gateways, two crews | 19.7, 33 (0.0) | 13.5 | |

We chose six, since five have less room above the peak. Two crews would meet the target of 15 cores. But each of their workers then takes 0.6 of a core before a burst or a death, and we have not run them through a storm, or at 60,000 a second.
Turns of 0.9 ms save 1.5 cores, for 2 ms more at the median. We kept 0.5, since the wait is the number that counts.

## What lost

The VMs' kernel packs threads onto few cores, and about ten threads are waiting for one at any time. [An instrument](../measurements/placement.patch) placed them from outside, on code with the new witnesses and none of the above.

| tried, three times each | write p99 | |
|---|---|---|
| nothing | 172†, 60, 162† | |
| a scheduler's slice of 0.3 ms | 196†, 94†, 74† | No gain above the noise. |
| a core for each worker and gateway | 64†, 69†, 457† | Workers take a core less, but calm seconds are worse. The other threads still land on those cores. |
| real-time priority | over 5,000† | The mail took 3 ms for 5, but the generator starved beside ten idle cores. |
| idle spinners, so that no core halts | over 3,000† | They took the cluster's time. We did not find out why. |

## What is left

- **Kills make the long run's tail.** Over 135 s with the usual past and five gateways, p99 was 36 and p99.9 115, on 16.5 cores. Most stretches of 5 s had 27 to 32, and two had 114 and 133. [A kill is traced](../measurements/where-a-recovery-goes.md), and a patch awaits timing.
- **Ten minutes have a p99 of 39 and a p99.9 of 94, on 18.0 cores.** That is one valid run of `269f98da`, with 0.1 stolen. Most stretches of 5 s had 27 to 35, and 13 of 121 had 53 to 192.
- **A busy host still ruins a run.** In one† of `f69857d3` the host took 3.1 cores on average, and p99 was 1,810. Many stretches of 5 s in its first three minutes had over a second. It came back each time, and answered every call. Its last four minutes had 25 to 227, mostly under 55.
- **A burst at 60,000 a second fills the machine.** With the generator it has 24 cores busy on average.
- **A frame takes 13 ms,** of which the injected delay is 5.4 and the shard 5.2. Each of a write's four letters takes 1.1 to 1.4.
