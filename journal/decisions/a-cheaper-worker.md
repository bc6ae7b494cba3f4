# A cheaper worker

At `e2ea7dd2` the workers took 8.9 of the peak's 19.6 cores, or 222 µs a booking on five nodes. We wanted 130.
**That is missed: their turns are 15% cheaper, and a booking takes 187.** Nearly half of that is paid by the turn, and we found no way to make a turn cheaper from inside it.

All was measured on a 32-core AMD EPYC VM that others were using, so only processor time and counts are given. No answer was wrong. The trials' switches are not in the history.

## How we measured

`BenchmarkCrew` now has the peak's mix: holds, sales, both reads, and a follower of each route. It times the workers' turns apart from its stand-ins.
Its times moved between 50 and 105 µs with the host, so a build's figure is its turns **against the stand-ins' time in the same run**. That understates a change that the stand-ins share, as those of `mail` and `codec`.
For finer choices, the variants took turns within one run, turn by turn. Two that were the same differed by up to 1%.

A *lane* run is one crew on nine cores:

    mayfly bench --routes 667 --rate 13333 --gateways 3 --lifetime 2m --warmup 3s --duration 12s --past 0 --seed 7

## Where a booking went

| | share of a worker, in the lane |
|---|--:|
| sockets, the NATS client, the store's client, naps and scheduling | 28% |
| the state machine and its tree, with quotations and pages | 16% |
| preloading | 10% |
| making values, and their verdicts | 11% |
| encoding and decoding 13.5 messages between nodes | 6% |
| collecting | 4% |
| the rest: Raft, clocks, timers, ticks, replies | 25% |

A booking was about 180,000 instructions. A load that misses the core's own cache takes 160 to 310 ns here. Half of the samples were spread so thinly that no instruction had 0.07%.

## What each change gained

| in turn | turns, against the stand-ins | gain |
|---|---|--:|
| before | 2.03, 2.05, 2.11 | |
| A reader takes a number in one step | 2.07, 2.13, 2.14 | none: it took more instructions for short numbers |
| A letter's index says what each message is for, and only the fields that it needs are preloaded. States share one transaction's buffers. Executions are used again | 1.84, 1.85, 1.98 | 11% |
| A reader takes a number of one byte at once | 1.82, 1.85, 1.89 | 2% |
| Values are made in memory that their frame uses again. The latest values' ids are only counted. Nodes are in a flat table. No empty map is kept | 1.77, 1.77, 1.82 | 4% |
| A peer's message leaves out what is empty, and requests come from a slab | 1.70, 1.79, 1.80 | 1% |

The changes within a row were not timed apart. Two commits of the fourth, `8accedcb` and `24fd27fe`, do not build alone.
In the lane, workers took 2.46 cores before, 2.32 after the third row and 2.17 after the last. That last run also had the store's client send copies without their bodies.
At the whole peak they then took 7.5 cores, or 187 µs a booking, with other work on the loop and the store's client.

**A report** of 667 nodes held up their worker once a second, for 2.5 ms of processor. Now that their memory is asked for, turns of over 2 ms with a report take 0.14% of a worker's time, for 0.38%.

**Preloading stays.** Without it a turn takes 27% longer: 7% for the ends of a follower's log, 6% for verdicts, 5% for the state's tree and 1% for a leader that is answered.

## What lost

| tried | result |
|---|---|
| Preloading a memtable's slots, its first rows or a value; the history's end for a commit; two messages further ahead | each within 1%, or 2% worse |
| Sorting the clocks' readings by hand | under 1% |
| Not asking a frame's logs before it rides | 0.3%, and frames rode for logs that had no room |
| A profile-guided build | nothing in the benchmark, nor in one valid run of a cluster |
| Huge pages for the heap | they halve the waits in preloading, and left the whole as it was |
| Huge pages for the program's text | 0 to 3% in five workers, by copying the text and mapping it again |
| Preloading the 1,000 to 4,900 hottest lines of code before each turn | nothing |
| Frames at least 1.1 ms apart | 0.35 store calls a write, for 0.6. Shards took a tenth less, workers no less, and write p50 rose by 1.5 ms |

## Not built

| design | what it could save | why not |
|---|---|---|
| A crowded worker proves a read without one follower | 1.5% (from the profile) | A read would wait for three of four. |
| One letter a turn for all of a worker's peers | 3% (modelled) | Each peer would read the others' messages, and the mail would need a second kind of address. |
| Logs and memtables without pointers | 1 to 2% (guessed) | Every reader of entries would change. |

## Cues stay

We meant to delete [them](round-trips.md) unless they showed a gain. They take about a millisecond off a write, and no more cores. These ran in turn, with eight machines as processes:

    mayfly bench --machines 8 --routes 100 --rate 1200 --warmup 2s --duration 6s --past 0 --seed 7

| | write p50, p99 (ms) | letters a write | cores |
|---|---|---|---|
| with cues | 13.9, 19.6; 13.6, 18.9 | 20.8, 20.8 | 6.15, 5.95 |
| without | 14.5, 20.0; 14.8, 21.1 | 18.2, 17.8 | 6.21, 6.29 |

## A worker's death

A run of 135 s at the peak, with the usual past, had a p99.9 of 115 ms. Two of its five-second windows made most of that, and were not traced. We suspect its random kills.
When we killed a busy worker, its heirs spent 100 to 280 ms of processor in all on its logs, a third or more of that in looking ahead. Their turns took up to 27 ms. **Neither cure that we tried showed a gain.**

| tried | result |
|---|---|
| Replays take [slices of 2 ms](../measurements/replay-in-slices.patch), in a line of their own that calls do not wait for | Two kills each, at 8,000 writes a second. The longest turn was 14 and 16 ms, for 26 and 27. But the inherited routes came back later, and those windows' p99 was 148 and 123 ms, for 101 and 79. A third kill of each was lost to a busy host. |
| A candidate opens its state while its election runs | In simulated time, two kills delayed 61 and 172 writes by over 80 ms, for 96 and 155. |

Looking ahead runs again the commands that have not missed, every 5 ms. To spare it that was not tried.

## Wrong guesses

- *A prefetch does not wait.* It waits for its page's translation. And the compiler's test of a pointer for nil is a load, so our first preloading of single fields waited for the very memory that it asked for.
- *A booking costs the same in a small turn.* At 7,000 writes a second the turns took 175 µs a booking, and at 13,333 on full cores 110. Each path is run about once in a small turn. Neither huge pages nor preloading helped that, so we suspect the branch predictor, which this VM cannot show.
- *Planned replacements make the tail.* In simulated time, two of them under 13,000 writes a second delayed two writes by over 80 ms in all. That left out the processor's time.

## Tests that changed

- `mail.TestALetterListsTheGroupsThatItIsFor` now expects a purpose with each message, where it expected each group once and `BeginsWithRequest`.
- The samples in `letters.golden` were made again. Protocol 5 has not been released.
- Two tests follow a field: `rsm.TestASnapshotsLastDecisionIsNamedUnlessItDiverged`, since `Written` has no version, and `wal.TestASavedTailIsNotCrowdedOutByARewrite`. `wal.TestALongValueIsLetGoOnceItIsStored` no longer makes a slab, which is gone.
- The simulator copies a frame's values as they are sent, as the real client does.
