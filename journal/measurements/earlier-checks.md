# Earlier soaks and independent checks

These results are of the commits that they name, all before `cb00b65`. [promise-list-at-52f117e.md](promise-list-at-52f117e.md) has the last independent check of that time, promise by promise.
At `dcd26a5`, by an interim count, [3 fresh seeds of 84,247](../decisions/soak.md#at-dcd26a5) missed the five seconds, one more ran out of events, and none broke a check of safety.

| check | commit | result |
|---|---|---|
| `make soak` | `85114f4` | 1,414,337 fresh seeds. None broke a check of safety, and **65 missed the 5 s** or ran out of events. In 59 every host was slow on top of other faults, and one (612001367) missed it after all faults had ended. They are [not fixed](../decisions/one-model.md#the-soak), and [soak.txt](soak.txt) lists them |
| `make soak` | `ff73fc7` | 73,622 fresh seeds. None broke a check of safety, and [**two missed the 5 s**](../decisions/soak.md#since-552bef5), by known issues L70 and L71 |
| `make guards` | `85114f4` | each of 158 removals was caught |
| `make detection` | `7a85ad6` | with no story, 10,000 fresh seeds found 55 of the 70 removals of safety that it tries, which is short of the goal of nine in ten ([the table](../decisions/search.md)) |
| a checker by someone who wrote none of the code, at up to 6,000 calls/s, with partitions, PostgreSQL and both kinds of worker | `85114f4` | 3.2 million calls, 290 faults, no promise broken; the slowest recovery took 2.2 s. Cutting off every keeper's machine stopped routes until the cut ended. It caught 4 of 5 planted bugs |
| an earlier such checker, under faults and an operator's mistakes | `2e6921b`, `56d7713` | 2.2 million calls, 580 faults, no promise broken; the slowest recovery took 2.0 s |
| `mayfly chaos --routes 100 --duration 30m`, on a 32-core VM shared with other work | `1206f33` | 118 faults, 1.1 million answers, all five promises kept; the slowest recovery took 3.0 s |
| `mayfly bench` on 120 machines, with slow ones, a storm and a zone cut off ([the runs](runs-on-many-machines.md)) | `c8049bb` | 77.9 million answers, none wrong. **Routes went up to 6.6 s without a write after the zone was back,** in an overload, and the generator dropped calls; 4.8 s in a short run at `cd36950` |
| `mayfly bench` on 156 machines, half of it under faults ([the runs](runs-on-many-machines.md)) | `a929b87` | 97.9 million answers, all right |
| a second recorder and checker, written from the documents alone, with one node a worker and with up to 100 | `b49f332` | 1.55 million calls and 153 faults, no promise broken; the slowest recovery took 2.9 s |
| an independent check of [every listed promise](promise-list-at-52f117e.md), with power cuts, old, full and damaged disks, wrong clocks, restores and upgrades | `ca9bfc3` | 880,962 tries and 215 faults, no write lost and no answer wrong. **The 5 s were missed twice,** by [known issues](../../docs/limitations.md): a write came 5.9 s after a restart of 505 workers on four cores (O7), and a restart beside a full disk stopped routes for 20 s, until there was room (L3). Every other recovery took at most 4.1 s |
| the same, widened to PostgreSQL's standbys, an outside NATS, and the emulators of DynamoDB and Lambda | `9a68e62` | 1,138,786 tries and 344 faults, no write lost and no answer wrong. **The 5 s were missed three times,** by known issues: 5.5 s (O7), 12.6 s (L3) and 21.7 s (L10) |
| the same, widened to operators' acts that are harmed half way, and four programs in one cluster | `bbdbebd` | 1,188,281 tries and 397 faults, no write lost and no answer wrong. **The 5 s were missed three times:** 5.1 s (O7), 10.2 s (L3), and 5.5 s after a restart of 300 routes on shared workers and four cores, whose cause was not traced |

`mayfly chaos` can fail. Built without the store's fence, Mayfly fails `--faults pause-leaders,mayhem`; built without the read proof, it fails `--faults stale-leaders`, with 69 to 87 stale reads in three runs on 8 routes.
