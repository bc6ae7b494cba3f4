# Runs of 0.5.0

## What the fixes for wrong answers cost

`3f2eb2aa` and `a3f5b2ab` ran in turn, three times each, on a 32-core AMD EPYC VM that ran nothing else. Each turn was `scripts/peak.sh peak --warmup 4s --duration 20s`, and then `real-day --warmup 5s --duration 20s`.
Only the last lines of each report were kept, so the peak's cores and its verdict are missing. The real day had no call unanswered or refused.

| | `3f2eb2aa` | `a3f5b2ab` |
|---|---|---|
| the peak: write p99, ms | 55.3, 31.9, 26.2 | 26.8, 28.9, 26.2 |
| p50 | 27.4, 19.6, 18.2 | 18.3, 19.6, 18.0 |
| p99.9 | 110, 40, 32 | 35, 39, 32 |
| the real day: a journey's hold, p50 | 38.9, 35.8, 35.6 | 51.5, 51.7, 48.6 |
| its p99 | 56.8, 49.2, 61.4 | 68.6, 71.2, 63.0 |
| its sale, p50 | 36.9, 33.8, 33.5 | 49.4, 49.7, 46.8 |
| its p99 | 54.0, 45.8, 56.3 | 64.3, 67.6, 59.9 |
| cores | 15.6, 14.5, 14.3 | 15.2, 15.2, 14.2 |
| seconds for which the VM's cores waited for the host, in that turn | 114, 25, 2 | 3, 19, 4 |

**A plain booking costs what it did.** The third round was quiet for both, and they are alike in it.
**A journey's write takes 13 to 16 ms longer,** which is [one more commit](../bugs/bc6-a-write-was-answered-before-its-replies-were-saved.md). The real day now misses its goal of 60 ms.

The fixes were not timed apart. Those that came after `a3f5b2ab`, for expired holds, low disks and places, are not in these runs.

## After the work for 66 machines

`3f2eb2aa` and `9b0e327f` ran in turn on such a VM. No answer was wrong, and † marks a late generator. The fixes for the testers' finds came later, and are not in these runs.

| | `3f2eb2aa` | `9b0e327f` |
|---|---|---|
| the peak for 20 s: write p50, ms | 19.7†, 18.0, 18.0 | 19.2, 18.2, 18.7 |
| p99 | 444†, 26.8, 26.6 | 27.9, 26.1, 27.3 |
| cores; and those that the host took | 14.6†, 14.3, 14.1; 1.6, 0, 0 | 14.8, 14.3, 14.8; 0.2, 0, 0 |
| the peak for ten minutes: p50 | | 19.5, 19.3, 19.5 |
| p99; p99.9 | | 31.9, 31.4, 30.8; 58, 50, 45 |
| cores; the longest gap, s | | 15.6 each; 0.8, 1.1, 0.3 |
| `flood --duration 10s`: the share of the most that was decided, % | 72, 71†, 89 | 71, 78, 66 |
| waits were normal after, s | 2, 6†, 2 | 3, 1, **not within the run** |
| the longest gap, s | 1.1, 1.1†, 0.8 | **2.6, 1.9, 1.2** |

**One host is as it was,** and ten minutes miss 28 ms on 15 cores. [The disk and the replacements](where-the-time-goes-on-one-host.md) stand in the way.
**A flood is no better, and its gaps are longer in all three pairs.** That was not traced.

1,000 machines as processes ran twice, with no memory written beforehand. Both runs are invalid. They were ready in 42 and 31 s.

    bin/mayfly bench --machines 1000 --shard-machines 30 --front-machines 12 --routes 200 --nodes-per-worker 20 \
        --rate 2000 --past 0 --follow=false --warmup 3s --duration 10s --phases steady,dead-launchers --victims 10

| | write p50, p99, ms | the longest gap, s | cores; taken |
|---|---|---|---|
| steady† | 469, 3,129; 128, 549 | 3.1; 0.9 | 25 and 6.8; 27 and 2.4 |
| ten dead† | 3,719, 7,275; 1,122, 2,294 | **6.4**; 3.7 | 32 and 3.2; 27 and 4.2 |

To see whether that was the code or the host, `cb150877` and `baf8c2ed` then ran the steady phase in turn, for 8 s. All six runs are invalid, and none had a wrong answer.

| | `cb150877`† | `baf8c2ed`† |
|---|---|---|
| write p50, ms | 52, 43, 39 | 78, 43, 42 |
| p99 | 264, 303, 184 | 210, 187, 186 |
| cores, of which `up` takes 15 or 16 | 26.7, 25.5, 25.5 | 25.9, 25.7, 25.4 |

**The two are alike, and both fill the host.** No run of 1,000 processes has been valid, the ten deaths have no control, and 1,000 real machines have not been run.

## The testers' scripts

[A patch](restaged-for-0.5.0.patch) has the steps that sound fixes made necessary: `--replace` or `--trial` at a restore, a dry run before `accept-loss --yes`, a mended program for BC5, and the route's own refusal for BE4.
Model testers who wrote none of the fixes judged them. The checker now founds only a trial, where `--replace` would be closer. K202's copy drops the output of the call that races, though it passes with that too. BC5's no longer reaches a retirement that breaks a limit.

## The outside check

A model tester ran it on six machines at `348a77fe`, on four shared cores. No run broke a promise of safety. Two of three failed for recoveries of 5.3 to 6.3 s. The third, with a pause and three power cuts, passed at 3.9 to 4.0 s, where 0.4.0 had 4.3 to 4.7.

## The newer scripts

79 of the scripts that were written against `3f2eb2aa` ran once at `0a4fa143`, on two idle cores each, and 75 show no bug. BC5's and BE4's cannot stage their faults, and passed restaged on earlier commits. BD8 is left as it is, and BH3, a late recovery after a power cut, is open.
