# One numbered round that reaches every machine

**Problem.** Above twelve machines, an ordinary call waited for [only three peers](circle.md). If a shard went back with those, memory and clocks included, it served for about two seconds although another machine knew better. That was a case of [N4](../bugs/n4-memory-goes-back.md).

**Choice.** Every call now also waits for [a census](../../internal/rollback/relay.go) that began after it came. All shards ask the same chief, which asks one relay in each section of about 32 machines, and those ask the rest. Censuses are 20 ms apart, rising to 50 at 1,000 machines.

| option | outcome |
|---|---|
| Each machine remembers the round's number and a tag, and objects if those go back | Not built. The chief would need an election, and a lost number would not say which disk is behind. |
| The round carries each asking shard's boot, count and step | Chosen. No census depends on another, so any machine can take one. Each also spreads the steps, so a bystander knows of all but the last moment's writes, where it used to lag by two seconds. |
| A census every 20 ms, whether or not the last is over, and a fixed 400 ms for the chief | Failed. 160 machines on four cores had no catalog after three minutes, where they used to be ready in 13 s. By our reading, late shards turned to other chiefs, each of which asked every machine. With one census at a time, and waits that follow the last one's, they were ready in 16 and 22 s. |
| A shard repeats its request after twice the last census's time | Failed. After one slow census that was longer than it waited at all, so without datagrams it never called: `progress.TestAShardCallsItsTakerHoweverSlowTheLastWas`. |
| Drop the glances and canvasses, which it was to replace | Not done, since each catches what a census cannot. A glance reads its peers' clocks, and gives them 250 ms or a second: `progress.TestALargeClustersShardGoesBackWithItsMemoryAndItsClocks`. A canvass reaches a machine that the shard can call and its relay cannot. |

**Cost.** The same load of 2,000 writes a second ran in turn without and with it, on one quiet host of 32 cores. That version carried no steps yet. No answer was wrong.
A dagger marks a run in which the generator fell behind.

| | without | with |
|---|---|---|
| 160 machines: write p50, ms | 22, 21, 21 | 30, 27, 27 |
| write p99 | 31, 30, 30 | 45, 39, 40 |
| cores | 15.3 to 17.5 | 16.3 to 18.7 |
| 1,000 machines: write p50, ms | 34†, 28†, 27 | 81†, 65†, 61† |
| write p99 | 116†, 83†, 70 | 237†, 203†, 191† |
| write p99 with ten dead | 98, 63, 57 | 270, 192, 179 |
| write p99 as they die | 1,901, 999, 815 | 2,572, 1,753, 1,909 |
| cores | 22 | 23 to 24 |

So a large cluster serves, and the census stays. By design, a machine that falls silent holds up every call for 100 ms once, and then for 20 ms. A relay adds 150 ms once, and the chief 400 ms to a second.
Up to twelve machines nothing changes, and so nothing does at the peak.

**What is left.** A machine that knows better still has [a limited time](../bugs/a19-hidden-pause.md): 100 ms, or 20 if it has been silent or slow. A census knows only the steps that were stored before it was asked for.
The census runs on real clocks, and the simulator does not drive it.

**Tests.** `progress.TestAllButABystanderGoBackWithTheirMemoryAndTheirClocks`, which was expected to fail, and the rest of `progress/census_test.go`. On real processes, `e2e.TestALargeClusterGoesBackWithItsMemory` logs how many holds follow once a bystander knows better, and that is now none.
