# An attack on the fast path

The work on speed after `71ba4439` changed the path of every booking. Someone who wrote none of it tried to make it lose a write, sell a seat twice, give a stale read or end a hold early. It did none of those. It did find an older [collapse on thin links](#a-collapse-on-thin-links).

## What was suspected

| suspicion | why it is safe |
|---|---|
| A cued time from before a freeze lets a later write through | Each write draws its nonce as it leaves its gate, and a repeat has none |
| A read that was evaluated early shows a hold that has run out | It is compared with the confirmed time, also when its quotation comes last |
| Two reads that quote one command get each other's outcome | They share only the fetch |
| A frame's memory is reused under a call that has timed out | A connection copies the bytes before the call can end, and a call that the bandwidth holds back cannot end |
| The next HTTP/1.1 request overwrites a body that waits | No endpoint keeps the bytes that it parsed |
| A reused request ID stays in HTTP/2's table of headers | It is never indexed |
| A read comes between a disk's early answer and its index | Both are under one lock |
| The cleaner skips a packed leaf that has a value in a log file | No such leaf is packed, and a change unpacks it first |
| A log that is loaded ahead joins two histories | They must share an era and the entry at the seam, and the end comes in one read |
| A keeper erases by a stale copy of the catalog | It only starts workers by one |

## Two gaps in the tests

- The simulator never let a queue reuse a frame. Now it does.
- The stories of cues froze a leader only between calls. `sim.TestOldLettersLetNoFrozenLeaderGoOn` freezes it at each step of a write and two reads, with each follower in turn, and replays the old letters.
  It fails if the nonce is fixed, if two cued clocks are enough, if a read does not wait for the time, or if a late quotation does not prompt that comparison.

## What was run

The runs shared four cores, often two or three at once.

| run | result |
|---|---|
| 2,390 fresh seeds, with frames reused | none failed |
| The [independent check](../measurements/independent-check.md) on five machines, built with `-race`: 19 faults, and bad mail | no race, and no wrong answer. Two recoveries took 7.1 and 5.1 s, where 5 are promised, with the cores 97% busy |
| The same without `-race`, on 40 routes with 3 MB/s a worker: 10 faults | all promises kept. The faults that had taken 7.1 and 5.1 s took 3.9 and 2.3 |
| A folder of `cb00b65` upgraded under load, then power cuts and old disks: 12 faults | all kept |
| Restarts of everything and of the keepers, with old disks, deleted routes and 29 moves: 15 faults | all kept |
| `mayfly chaos`: full, damaged and rolled-back disks, accepted and mistaken losses, stale leaders | no wrong answer in 230,000. No zombie woke, so their fencing went unchecked here |
| 60 HTTP/1.1 clients that pipeline, split requests, read late and hang up, and 12 HTTP/2 watchers, some slow or with small windows. With `-race`, on one core and on four | 59,000 answers, each to its own request. Every watcher saw its whole log once. No race |
| Seven machines: a drain, a healing, power cuts and zombies, with 38 moves: 15 faults | all kept |
| A disk that is filled and thinned six times, with and without short-lived tables: 60 seeds of each | it always agreed with a model, and took writes again |
| A power cut at the moment of a frame's early answer, beside the cleaner: 3,600 cuts, with `-race` | every write was there |

The simulator's seeds were not seen to reach a keeper's quick start beside a lone launcher. Only the runs on real processes cover it here. Hidden freezes were staged only in the simulator.

## A collapse on thin links

This run was meant to make frames' calls wait and time out:

    mayfly chaos --seed 130226799625570 --routes 12 --past 50kB --rate 150 --details 800 \
        --nodes-per-worker 12 --worker-bandwidth 1 --pause 5s --outage 6s \
        --faults pause-store,pause-shard,stutter-shard,kill-store,pause-leaders

| build | MB/s | every route writes after `pause-store` | after `kill-store` |
|---|---|---|---|
| new, with `-race` | 1 | 13.2 s | most had not when the tool gave up; one was silent for 136 s |
| new | 1 | 6.3 s | half in 3.0 s, and not all when the tool gave up |
| `71ba4439` | 1 | 10.2 s | most had not when the tool gave up |
| new | 75 | 0.14 s | 0.75 s, and all five promises were kept |

So the work on speed did not bring it. The three thin runs were cut short, so their histories could not be checked for lost writes. The first showed no race. It reported a zombie that had not exited, which was a false alarm.

[A400](../bugs/a400-a-backlog-fills-the-link.md) has the cause, and later runs whose histories were checked.
