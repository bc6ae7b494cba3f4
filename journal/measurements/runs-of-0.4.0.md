# The runs behind the manual's figures for 0.4.0

32-core AMD EPYC VMs ran these. Every run is here, in its order. **No answer of 0.4.0 was wrong.** Waits are in ms, and † marks a run whose generator fell behind.
Rows are arguments of `scripts/peak.sh`. "Taken" is the cores that the VM's host kept. Cores by role are those of gateways, mail, shards and workers.

## The final runs

The code was `44c7e9f0`. One VM ran all but the lists, after 55 GB of its memory had been written once.

### The main job, in turn

The row was `peak --warmup 4s --duration 20s`, with each release's own script and generator. 0.3.0 is `17bf798e`, and 0.2.0 is `6a125c19`. PostgreSQL ran as `peers -rate 40000 -measure 15s postgres`.
The baseline, `c297808`, has no generator. It ran as `mayfly up --routes 2000 --nodes-per-worker 400 --shards 5 --gateways 3 --lifetime 2m`, under today's `mayfly bench --admin 127.0.0.1:8081 --rate 40000 --past 0 --follow=false --warmup 4s --duration 10s`.

| | taken | write p50, p99, p99.9 | cores; by role | 99% of tries were sent within |
|---|--:|---|---|--:|
| 0.4.0 | 0.3 | 18.9, 28.2, 35.1 | 14.5; 3.4, 1.7, 2.5, 6.7 | 1.8 |
| 0.3.0† | 0.6 | 34.8, 187, 391 | 20.4; 5.2, 1.5, 3.5, 10.1 | 10.2 |
| 0.2.0 | 2.3 | 22.1, 64.3, 103 | 18.1; 5.2, 1.6, 2.8, 8.3 | 7.4 |
| the baseline† | 2.2 | 23,986, never, never | 21.8; 10.2, 1.7, 3.0, 6.7 | 10,027 |
| PostgreSQL | | 28.4, 101, 126 | 1.8 | |
| 0.4.0 | 0.5 | 18.8, 46.3, 80.4 | 14.6; 3.4, 1.7, 2.5, 6.8 | 2.2 |
| 0.3.0† | 2.8 | 54.3, 317, 602 | 19.6; 5.1, 1.3, 3.5, 9.6 | 42.8 |
| 0.2.0 | 1.9 | 19.8, 80.4, 130 | 17.8; 5.2, 1.6, 2.8, 8.0 | 8.8 |
| the baseline† | 4.3 | 27,918, never, never | 20.8; 11.1, 1.2, 2.6, 5.6 | 9,962 |
| PostgreSQL | | 28.6, 148, 209 | 1.8 | |
| 0.4.0 | 0.0 | 17.8, 25.7, 32.0 | 14.0; 3.3, 1.7, 2.5, 6.5 | 1.4 |
| 0.3.0 | 0.0 | 26.8, 90.1, 245 | 21.2; 5.4, 1.6, 3.4, 10.6 | 5.4 |
| 0.2.0 | 0.0 | 16.9, 27.5, 45.6 | 18.2; 5.2, 1.7, 2.8, 8.4 | 2.0 |
| the baseline† | 0.2 | 22,151, never, never | 23.4; 9.9, 1.7, 3.7, 7.9 | 10,027 |
| PostgreSQL | | 28.7, 161, 236 | 1.6 | |

- **Only the third round was quiet for all.** In it, 0.4.0's waits were about those of 0.2.0, on 23% fewer cores. In the other two the host took more from the old releases than from 0.4.0.
- Against PostgreSQL, 0.4.0's p99 was 0.28, 0.31 and 0.16 of it, for a target of 0.25.
- The baseline was overloaded. It decided 1,450 and 2,776 writes a second in the last two rounds, and the first's figure was not kept.
- **In the baseline's first run, the checker counted 231 violations.** Their kind was not kept, so we cannot say whether they were the baseline's, or came of judging it with today's checker. The other two runs had unanswered calls, and no violation was reported.

### Then, once each

| row | taken | p50, p99, p99.9 | cores; by role | also |
|---|--:|---|---|---|
| `peak`, for ten minutes | 0.0 | 19.5, 31.2, 46.6 | 15.6; 3.4, 1.7, 2.9, 7.5 | the longest gap: 612 |
| 160 machines | 0.0 | 19.1, 28.5, 36.6 | 17.5 | the `up`s: 6.3 cores |
| 160 machines | 0.1 | 19.2, 28.8, 37.1 | 18.0 | 6.4 |
| 160 machines | 0.0 | 19.2, 28.7, 34.6 | 17.9 | 6.4 |
| `feed --warmup 10s --duration 20s` | 0.0 | 19.1, 31.6, 106 | 15.5; 3.7, 1.8, 2.5, 7.4 | a change's p99: 10.2. A gap of 445 was not traced |
| `unfollowed --warmup 10s --duration 20s` | 0.0 | 19.1, 34.0, 352 | 15.0; 3.3, 1.7, 2.6, 7.2 | nor was one of 483 |
| `new-consumer` | 0.0 | 20.6, 45.8, 69.6 | 16.3; 3.6, 1.7, 2.6, 8.2 | 1,062,649 bookings at 94,482 a second; p99 was 29.1 before |
| `real-day --warmup 5s --duration 20s` | 0.0 | a hold: 35.6, 49.2, 61.7 | 14.5; 3.6, 1.8, 1.8, 6.9 | its sale: 33.5, 45.6, 61.4 |
| `real-storm --duration 10s` | 0.0 | | 16.1; 3.8, 1.7, 2.3, 8.0 | settled within 897, 349, 1,180. None of 60,405 journeys broke |
| `on-sale --duration 15s`† | 1.1 | the others: 27.4, 72.7, 98.3 | 16.0; 7.7, 1.6, 1.9, 4.6 | the sale's p99: 74.8. The generator was 12.9 late while the crowd came |

**The targets ask for three valid runs, and most of these rows have one.** [The runs just before](#with-the-staggered-turns) repeat the feeds and the real days on nearly the same code.
For lack of time, the final code did not run `flood`, `storm`, `headroom`, the spinning cores, `stall`, `restart-all`, paused leaders, bad machines, the bucket, more orders or `scripts/ways.sh`. [Their last figures](figures-during-0.4.0.md) are of earlier code.

| the ten minutes' writes | all | client | gateway | election | queue | mail | state | entry | store |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| the typical write | 19.6 | 2.1 | 0.3 | 0.0 | 0.0 | 2.9 | 0.0 | 0.0 | 14.3 |
| the slowest 1% | 38.8 | 3.4 | 0.5 | 2.4 | 0.0 | 5.6 | 2.7 | 0.6 | 23.6 |
| the slowest 0.1% | 74.2 | 3.0 | 0.4 | 20.9 | 0.1 | 6.6 | 14.5 | 2.0 | 26.6 |

### On one more VM

The product code was the same, and 32 GB of memory were written first. All six runs were valid, with no wrong answer.

| row | taken | result |
|---|--:|---|
| `real-day --warmup 5s --duration 20s` | 2.2 | A journey's hold had a p50 of 45.8 and a p99 of 67.6, and its sale 43.5 and 63.7 |
| the same | 2.3 | 41.0 and 101.4; 38.4 and 94.2 |
| `storm --cold-start 200ms --warmup 5s --duration 8s` | 0.0 | Every route wrote after 1,423, 1,098 and 463 ms. p99 was 24.4 before, and normal 2 s after each |
| `headroom --warmup 4s --duration 20s` | 0.0 | Write p50, p99 and p99.9 were 22.3, 50.7 and 88.6, on 17.7 cores |
| `flood --duration 10s` | 0.0 | The most was 19,388 writes a second, and it decided 11,302, or 58%. Admitted writes had a p99 of 4,096. Waits were normal after 2 s |
| `real-storm --warmup 5s --duration 8s` | 2.4 | Every journey settled within 1,278, 669 and 1,720 ms |

So the real day has met its 60 ms whenever the host took little, and missed it whenever that took two cores or more.
The flood's share is lower than the 71%† before [FL1's fix](../decisions/flood.md), which was 12,444 a second in a longer phase. One run each does not show whether the fix costs that.

### Lists and searches

`go test ./e2e -run '^$' -bench Line -benchtime 3x` ran these sizes on three cores of an Intel Xeon VM, whose load was 44 to 130.

| | first | second | third |
|---|---|---|---|
| a cold manifest of 5,000; its cancel | 188 to 205; 12 | 188 to 191; 15 | 184 to 205; 10 |
| of 50,000 | 1,846 to 2,042; 8 | 1,842 to 2,211; 21 | 1,820 to 1,954; 46 |
| of 5,000, among 100 sailings | 753 to 800; 48 | | |
| a search of ten routes: p50, p99 | 19.9, 34.9 | 19.3, 35.0 | 19.3, 32.3 |

### What limits each missed target

| target | what limits it |
|---|---|
| the peak's p99, and a quarter of PostgreSQL's | The ordinary write. It spends 14 ms in the store's stage, where the delay alone is 5, and [a shard's two syncs cannot overlap](../decisions/the-ordinary-write.md#what-stands-in-the-way). |
| its cores | [The profile is flat](../decisions/turns-on-a-grid.md#what-stands-in-the-way), and workers do [a fifth more with age](../decisions/what-ages.md#age). |
| a new consumer | The leaders read its pages in the loops that serve customers, so one goal is bought with the other. This run was not traced. |
| the on-sale | [Each gateway is one thread that is 78% busy](../decisions/on-sale.md#in-040-the-host-decides), so whatever the host takes shows. |
| 60,000 writes a second | [Six gateways are nearly full in a burst](../decisions/turns-on-a-grid.md#what-stands-in-the-way). They also limit the real day, between 3,000 and 4,000 orders a second. |
| the flood | [Refusing takes cores](../decisions/flood.md#what-limits-the-share) that the gateways share with the workers. |
| a storm; a paused leader | [A crew that loses its majority must start and read its records, and a pause takes 420 ms to judge](../decisions/after-a-death.md#what-stands-in-the-way). |
| a restart of everything | [All five nodes read a log that only the leader replays](../decisions/failures-at-the-peak.md#everything-restarts). |
| one bad machine of fifteen | [Store calls take at least 20 ms beside a silent machine](../decisions/failures-at-the-peak.md#one-bad-machine-of-fifteen) (A250). |
| the bucket | [A write spends 27 ms in the store](../decisions/bucket.md#figures), on cores that the server shares. |
| separate machines | [Eight round trips, and the wait for the slowest machine](where-the-time-goes.md), on shared hosts. |

## Runs of earlier code

Each section had a VM of its own. Only the first had its memory written beforehand.

### With the staggered turns

The code was `faca07ba`. It had [the staggered turns](../decisions/staggered-turns.md), which were then taken out. 55 GB of memory were written first. The host was very busy for the first seven runs.
Feeds ran with `--warmup 10s --duration 20s`, real days with `--warmup 5s --duration 20s`, and their storms with `--duration 10s`. A real day's waits are those of a journey's hold.

| row | taken | p50, p99, p99.9 | cores | also |
|---|--:|---|--:|---|
| 160 machines | 6.8 | 26.6, 97.3, 118 | 19.0 | |
| 160 machines | 7.9 | 29.4, 56.6, 86.5 | 18.5 | |
| 160 machines† | 10.8 | 48.6, 180, 237 | 17.9 | |
| `feed`† | 9.9 | 173, 930, 1,049 | 14.7 | a change's p99: 151 |
| `unfollowed`† | 8.7 | 51.5, 199, 348 | 14.6 | |
| `new-consumer`† | 6.4 | 47.4, 132, 192 | 16.2 | 53,765 bookings a second; p99 was 92.2 before |
| `real-day` | 5.1 | 55.6, 91.6, 133 | 15.5 | the sale's p99: 88.6 |
| `real-storm` | 0.2 | | 17.1 | settled within 1,660, 2,609, 2,146 |
| `feed` | 0.0 | 18.7, 29.1, 38.1 | 15.9 | a change's p99: 10.5 |
| `unfollowed` | 0.0 | 16.6, 25.0, 42.5 | 13.0 | |
| `new-consumer` | 0.0 | 19.6, 61.7, 705 | 16.2 | 61,068 a second; 25.9 before. One route had a gap of 805, which was not traced |
| `real-day` | 0.1 | 34.6, 48.6, 61.7 | 15.1 | the sale's p99: 45.6 |
| `real-storm` | 0.0 | | 16.7 | settled within 977, 1,976, 1,884 |
| `feed` | 1.5 | 22.7, 42.0, 57.3 | 16.5 | a change's p99: 11.1 |
| `unfollowed` | 0.1 | 17.5, 26.1, 33.8 | 14.0 | |
| `new-consumer` | 0.0 | 18.9, 42.2, 55.6 | 15.9 | 77,253 a second; 25.3 before |
| `real-day` | 0.0 | 33.5, 45.8, 54.5 | 14.4 | the sale's p99: 43.3 |
| `real-storm` | 0.0 | | 14.8 | settled within 1,441, 1,291, 723 |
| `real-day --orders 3000` | 2.3 | 61.2, 356, 483 | 18.2 | the sale's p99: 344 |

Each new consumer listed 1.06 million bookings. No journey broke.

### Faults, a flood and 160 machines

The code was `ed85c366`. Taken and cores are of the phase with the longest gap.

| row | taken | cores; by role | write p99 before | every route wrote after | write p99 of each phase | normal after, s |
|---|--:|---|--:|---|---|---|
| `storm --cold-start 200ms` | 0.6 | 16.2; 3.6, 1.7, 3.2, 7.6 | 35.3 | 1,388, 664, 1,536 | 408, 120, 918 | 3, 3, 3 |
| `stall --cold-start 200ms` | 0.0 | 14.8; 3.4, 1.7, 2.7, 6.9 | 27.3 | 1,508, 1,491, 1,564 | 1,114, 1,090, 1,139 | 2, 2, 2 |
| `restart-all --cold-start 200ms --duration 12s`† | 0.1 | 16.3; 4.1, 1.5, 3.6, 6.8 | 26.9 | 3,351, 3,597, 3,736 | 3,047, 3,064, 3,572 | 5, 5, 5 |

- In the restarts, the generator sent one try in a hundred 257 to 373 ms late. In the last storm, the slowest 1% took 1,213 ms, of which 823 were for an election.
- `real-storm` took 15.3 cores, with none taken. Every journey settled within 3,664, 1,121 and 931 ms, and a journey's hold had a p99 of 2,163, 352 and 406. None of 86,417 journeys broke.
- `flood`† found a most of 17,509 writes a second, and decided 12,444, or 71%, with none taken. Admitted writes had a p99 of 3,801 ms. Waits were not normal by the end of the 30 s after it. Only in that phase was the generator late, by 38 ms.
- The manual's 160 machines ran twice. Write p50, p99 and p99.9 were 19.5, 29.3 and 35.8, and then 20.2, 31.7 and 38.9. They took 18.6 and 19.0 cores, of which the `up`s had 6.6, with 0.2 and 1.2 taken.

### The two releases in turn

The row was `peak --warmup 4s --duration 20s`. 0.3.0 is `17bf798e`, and 0.4.0 is `731a6ff1`. This VM's host was busy until the last run.

| | taken | write p50, p99, p99.9 | cores; by role | 99% of tries were sent within | the typical write: client, mail, store |
|---|--:|---|---|--:|---|
| 0.3.0† | 2.3 | 52.7, 537, 987 | 19.9; 5.0, 1.3, 3.9, 9.5 | 160 | |
| 0.4.0 | 4.7 | 31.0, 88.6, 154 | 15.2; 3.7, 1.6, 2.5, 7.3 | 6.5 | 3.3, 4.8, 22.6 |
| 0.3.0† | 6.7 | 149, 1,319, 2,523 | 17.8; 4.7, 1.0, 3.3, 8.6 | 528 | |
| 0.4.0† | 5.6 | 39.7, 393, 541 | 15.3; 3.7, 1.4, 2.6, 7.4 | 224 | 4.5, 6.2, 28.4 |
| 0.3.0† | 3.7 | 72.2, 512, 1,286 | 19.2; 4.9, 1.2, 3.5, 9.4 | 64 | |
| 0.4.0 | 0.6 | 20.0, 35.6, 46.3 | 15.1; 3.6, 1.7, 2.6, 7.1 | 2.3 | 2.3, 3.1, 14.7 |

The host counted 1,428 to 1,486 core-seconds for a whole run of 0.3.0, and 984 to 1,101 for one of 0.4.0.
An earlier comparison, on a quieter host and before [the grid](../decisions/turns-on-a-grid.md), had p99s of 30.7, 31.5 and 33.5 on 17 cores, and 0.3.0's only valid run had 64 on 20.9.

The same comparison then ran on a fourth VM, at `cb8c0639`. The first run's long p99.9 was not traced.

| | taken | write p50, p99, p99.9 | cores |
|---|--:|---|--:|
| 0.3.0† | 1.0 | 40.2, 311, 631 | 20.6 |
| 0.4.0 | 0.0 | 19.1, 36.9, 467 | 15.2 |
| 0.3.0 | 0.1 | 26.9, 70.7, 107 | 21.1 |
| 0.4.0 | 0.1 | 18.7, 27.5, 34.3 | 14.8 |
| 0.3.0 | 0.1 | 25.7, 62.2, 106 | 20.9 |
| 0.4.0 | 0.1 | 18.8, 27.9, 37.1 | 14.8 |

### Ten minutes, and other loads

The code was `731a6ff1`, and every run was valid. `headroom` was to come last, and was not run for lack of time.

| row | taken | write p50, p99, p99.9 | cores; by role | the typical write: client, mail, store |
|---|--:|---|---|---|
| `peak`, for ten minutes | 0.3 | 21.8, 44.3, 86.0 | 16.7; 3.7, 1.7, 3.1, 8.0 | below |
| `feed --warmup 10s --duration 20s` | 0.0 | 18.3, 27.1, 34.0 | 14.8; 3.5, 1.7, 2.5, 7.0 | 2.1, 2.9, 13.4 |
| `real-day --warmup 5s --duration 25s` | 0.0 | a journey's hold: 35.8, 49.2, 69.1. Its sale: 34.0, 46.1, 72.7 | 14.7; 3.6, 1.8, 1.8, 7.1 | |
| `unfollowed --warmup 10s --duration 20s` | 0.0 | 17.7, 26.0, 34.0 | 13.5; 3.0, 1.6, 2.5, 6.4 | 2.1, 2.5, 12.8 |
| `on-sale --duration 15s` | 1.2 | the sale's p99: 71.7. The others: 26.6, 68.6, 91.6 | 16.2; 7.9, 1.6, 1.9, 4.7 | 4.3, 5.0, 16.6 |

The feed's changes took 4.5 ms at p50 and 10.0 at p99. Its new consumer listed 573,035 bookings in about 6 s. That is read from the warm-up: the longest delays of its five 2-s windows were 5,898, 3,965, 2,212, 506 and 18 ms.

#### Where the ten minutes' writes waited

These are the mean stages of the writes that took HTTP/2. [The limit](../decisions/the-tail.md#the-limit) is the injected delay alone, and is calculated.

| | the limit | all | client | gateway | election | queue | mail | state | entry | store |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| the typical write | 5.0 | 22.2 | 2.3 | 0.3 | 0.0 | 0.0 | 3.3 | 0.0 | 0.0 | 16.2 |
| the slowest 1% | 9.4 at p99 | 61.2 | 5.3 | 1.1 | 3.1 | 0.0 | 8.7 | 1.7 | 0.4 | 40.9 |
| the slowest 0.1% | | 118.4 | 7.1 | 1.9 | 14.6 | 0.2 | 13.1 | 11.6 | 1.2 | 68.7 |

So p50 and p99 are 4.4 and 4.7 times their limits. The five stretches of two minutes had p99s of 47.9, 37.9, 48.4, 37.1 and 49.9, so the tail does not grow with time. The longest gap was 715 ms.

**The p99 is worse than the 39 ms of the ten minutes before the grid,** which had a p99.9 of 94 and 18.0 cores. Each is one run, on another VM, so that does not show a cause.
The same VM's 20 s with a feed had 27.1. Two thirds of the difference between their slowest 1% is in the store's stage: 40.9 ms for 19.6. [Later runs](../decisions/what-ages.md) traced a part of that to new memory, and to age.

### Ten minutes again, and real days

| code | row | result |
|---|---|---|
| `07c7db2a` | `peak`, for ten minutes† | Write p99 was 442†, with 1.4 cores taken. In stretches of 30 s with none taken, the median second's p99 was 27 to 32. With 2.6 to 4.3 taken it was 58 to 226, and one second reached 6.1 s |
| | `real-day`, three times | All were valid. A journey's hold had a p99 of 55, 50 and 48, and its sale 52, 47 and 45 |
| | `real-day --orders 3000` | 63 for the hold, and 60 for the sale |
| `4f89f143` | `real-day --orders 4000`† | 381† for the hold, on 20.5 cores. The six gateways were full, at 6.1 |
| | `real-day --orders 5500`† | 6,292† for the hold |
| | `real-storm --duration 10s` | Every journey settled within 1.7, 0.7 and 2.3 s |
| | `storm --cold-start 200ms --duration 8s --warmup 5s` | Every route wrote after 0.99, 0.53 and 0.63 s, and p99 was normal after 2 s |
