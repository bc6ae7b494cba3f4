# The runs behind the manual's figures for 0.4.0

Three 32-core AMD EPYC VMs ran these, one for each section. Every run is here, in its order. Only the comparison of releases was repeated. **No answer was wrong.** Waits are in ms, and † marks a run whose generator fell behind.
Rows are arguments of `scripts/peak.sh`. "Taken" is the cores that the VM's host kept. Cores by role are those of gateways, mail, shards and workers.

## Faults, a flood and 160 machines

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

## The two releases in turn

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

## Ten minutes, and other loads

The code was `731a6ff1`, and every run was valid. `headroom` was to come last, and was not run for lack of time.

| row | taken | write p50, p99, p99.9 | cores; by role | the typical write: client, mail, store |
|---|--:|---|---|---|
| `peak`, for ten minutes | 0.3 | 21.8, 44.3, 86.0 | 16.7; 3.7, 1.7, 3.1, 8.0 | below |
| `feed --warmup 10s --duration 20s` | 0.0 | 18.3, 27.1, 34.0 | 14.8; 3.5, 1.7, 2.5, 7.0 | 2.1, 2.9, 13.4 |
| `real-day --warmup 5s --duration 25s` | 0.0 | a journey's hold: 35.8, 49.2, 69.1. Its sale: 34.0, 46.1, 72.7 | 14.7; 3.6, 1.8, 1.8, 7.1 | |
| `unfollowed --warmup 10s --duration 20s` | 0.0 | 17.7, 26.0, 34.0 | 13.5; 3.0, 1.6, 2.5, 6.4 | 2.1, 2.5, 12.8 |
| `on-sale --duration 15s` | 1.2 | the sale's p99: 71.7. The others: 26.6, 68.6, 91.6 | 16.2; 7.9, 1.6, 1.9, 4.7 | 4.3, 5.0, 16.6 |

The feed's changes took 4.5 ms at p50 and 10.0 at p99. Its new consumer listed 573,035 bookings in about 6 s. That is read from the warm-up: the longest delays of its five 2-s windows were 5,898, 3,965, 2,212, 506 and 18 ms.

### Where the ten minutes' writes waited

These are the mean stages of the writes that took HTTP/2. [The limit](../decisions/the-tail.md#the-limit) is the injected delay alone, and is calculated.

| | the limit | all | client | gateway | election | queue | mail | state | entry | store |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| the typical write | 5.0 | 22.2 | 2.3 | 0.3 | 0.0 | 0.0 | 3.3 | 0.0 | 0.0 | 16.2 |
| the slowest 1% | 9.4 at p99 | 61.2 | 5.3 | 1.1 | 3.1 | 0.0 | 8.7 | 1.7 | 0.4 | 40.9 |
| the slowest 0.1% | | 118.4 | 7.1 | 1.9 | 14.6 | 0.2 | 13.1 | 11.6 | 1.2 | 68.7 |

So p50 and p99 are 4.4 and 4.7 times their limits. The five stretches of two minutes had p99s of 47.9, 37.9, 48.4, 37.1 and 49.9, so the tail does not grow with time. The longest gap was 715 ms.

**The p99 is worse than the 39 ms of the ten minutes before the grid,** which had a p99.9 of 94 and 18.0 cores. Each is one run, on another VM, so that does not show a cause.
The same VM's 20 s with a feed had 27.1. Two thirds of the difference between their slowest 1% is in the store's stage: 40.9 ms for 19.6. That was not traced.
