# Measurements

Runs and checks of earlier code. [The manual](../../docs/reference/performance.md) has the present figures.

| file | contents |
|---|---|
| [runs-before-the-release.md](runs-before-the-release.md) | the last runs in order, their probes, and three crews against four |
| [older-figures.md](older-figures.md) | the manual's figures from before frames |
| [runs-on-one-machine.md](runs-on-one-machine.md) | the peak on 32 cores; PostgreSQL, etcd and Dragonboat under the same load |
| [real-machines.md](real-machines.md) | frames on separate machines: power cuts, the peak in three zones, and growth |
| [a-zone-at-the-peak.md](a-zone-at-the-peak.md) | why a zone's loss kept routes down, and the same cuts on real machines afterwards |
| [real-machines-again.md](real-machines-again.md) | the same three questions, after the write path, the disk store and restarts were made faster |
| [ten-thousand-workers.md](ten-thousand-workers.md) | one node a worker on 156 machines, destroyed shards at the peak, and where the memory goes |
| [runs-on-many-machines.md](runs-on-many-machines.md) | 8 to 156 machines, with slow ones and a lost zone; their [results](results) |
| [runs-of-recycling.md](runs-of-recycling.md) | what it costs to replace workers, with routes of 200 MB |
| [runs-on-postgres.md](runs-on-postgres.md) | load and faults with PostgreSQL as the store |
| [independent-check.md](independent-check.md) | an independent check of frames, crews, circles, successions, watchers, upgrades, moves, joins and floods, on real processes |
| [starved-check.md](starved-check.md) | why that check found answers late, and its attacks on new routes, `safe-to`, full launchers, held refusals and flipped bits |
| [attack-bucket.md](attack-bucket.md) | an independent check of the store in a bucket: no wrong answer in its runs, a loss that a restart forgot, and three bugs that delayed |
| [attack-sleep.md](attack-sleep.md) | an independent attack on sleep: no wrong answer, a timer that never fired, and six other bugs |
| [abstaining-keeper.md](abstaining-keeper.md) | a keeper that abstained kept sleepers down for ten seconds |
| [earlier-checks.md](earlier-checks.md), [soak.txt](soak.txt) | the tallies of soaks and independent checks |
| [closing-check.md](closing-check.md), [promise-list.md](promise-list.md) | an independent check of 0.4.0 under faults, in three layouts, and every promise of that release |
| [promise-list-at-52f117e.md](promise-list-at-52f117e.md) | every promise of `52f117e`, with what an independent check found |
| [what-the-fixes-cost.md](what-the-fixes-cost.md) | earlier runs against `6a125c19`, at the peak and on 160 and 1,000 machines |
| [figures-up-to-0.3.0.md](figures-up-to-0.3.0.md) | every figure that the manual had at `17bf798e` |
| [limits-seen-up-to-0.3.0.md](limits-seen-up-to-0.3.0.md) | the runs behind its limits of load and scale |
| [attack-stores-and-restores.md](attack-stores-and-restores.md) | backups of PostgreSQL under faults, and a review of rewritten tests |
| [check-of-the-line-and-the-feed.md](check-of-the-line-and-the-feed.md) | a check of the ledger's version 3 and of the feed |
| [own-raft-step-by-step.md](own-raft-step-by-step.md) | our own Raft and four savings, step by step |
| [review-of-own-raft.md](review-of-own-raft.md) | a review of our own Raft |
| [review-of-rewritten-tests-and-trust.md](review-of-rewritten-tests-and-trust.md) | a review of some rewritten tests, and of VS2's fix |
| [check-of-clocks-streams-and-pauses.md](check-of-clocks-streams-and-pauses.md) | a check of the fixes to clocks, streams, deletions and pauses |
| [attack-the-speed-work.md](attack-the-speed-work.md) | an attack on the speed work |
| [attack-the-witness-core.md](attack-the-witness-core.md) | a model tester's attack on the witnesses' core |
| [check-of-the-order-of-places.md](check-of-the-order-of-places.md) | an independent check of the order of places |
| [journeys-independent-check.md](journeys-independent-check.md) | an independent check of journeys and messages |
| [review-of-four-tests-and-two-fixes.md](review-of-four-tests-and-two-fixes.md) | a review of four rewritten tests, and of two fixes |
| [where-a-recovery-goes.md](where-a-recovery-goes.md) | where a recovery's time goes |
| [witnesses-independent-check.md](witnesses-independent-check.md) | an independent check of the witnesses' rule |
| [where-the-time-goes.md](where-the-time-goes.md) | the peak on 42 and 200 real machines: a write's stages beside their limit, and what the machines did |
| [backups-and-low-disks-independent-check.md](backups-and-low-disks-independent-check.md) | an independent check of backups in a bucket, and of low disks |
| [check-of-moving-machines.md](check-of-moving-machines.md) | an independent check of moving machines, stops, probes and the chart |
| [attack-on-quicker-recoveries.md](attack-on-quicker-recoveries.md) | a model tester's attack on the quicker recoveries and reads |
| [review-of-guards-and-edited-tests.md](review-of-guards-and-edited-tests.md) | four guards that had stopped failing, and the tests that were edited for 0.4.0 |
| [rounds-and-wire-independent-check.md](rounds-and-wire-independent-check.md) | an independent check of overlapping rounds, and of HTTP/2 in a flood |
| [old-bugs-scripts.md](old-bugs-scripts.md), [old-bugs-scripts.patch](old-bugs-scripts.patch) | the 149 scripts of earlier releases' bugs, run again, and three that were restaged |
| [crowd.patch](crowd.patch) | a load by net/http that dials whenever no connection is idle, for [new connections](../decisions/new-connections.md) |
| [refusals-by-answers.patch](refusals-by-answers.patch) | held refusals that go at the pace of the answers, which [lost](../decisions/flood.md#measured-again) |
| [runs-of-0.4.0.md](runs-of-0.4.0.md) | every run behind the manual's figures for 0.4.0, and a write's stages beside their limit |
| [figures-during-0.4.0.md](figures-during-0.4.0.md) | the figures that the manual had before the final runs of 0.4.0 |
| [closing-check-as-a-user.md](closing-check-as-a-user.md) | programs of 0.3.0, earlier releases' data, and the new pages, tried as a user would |
| [closing-reading-of-the-feed-and-restores.md](closing-reading-of-the-feed-and-restores.md) | the last changes to restores and to the feed, read and staged |
| [other-ways-in.md](other-ways-in.md) | TLS, the Go clients, streams, one hot route, one node a worker and PostgreSQL, against `6a125c19` |
| [closing-reading-of-the-calls-way.md](closing-reading-of-the-calls-way.md) | refusals on low disks and after a flood, staggered turns, and the tests that changed with them |
| [closing-reading-of-the-witnesses-and-stores.md](closing-reading-of-the-witnesses-and-stores.md) | the last changes to censuses, tests of claims and PostgreSQL's marks, read and attacked |
| [closing-reading-of-testers-fixes.md](closing-reading-of-testers-fixes.md) | the fixes that testers had made themselves, read by another |
| [runs-of-0.5.0.md](runs-of-0.5.0.md) | what the fixes cost the peak and a real day; the scripts that were restaged |
| [sixty-six-machines.md](sixty-six-machines.md) | where the time goes on 66 real machines, before and after the work on it; zones, a slow disk and power cuts |
| [where-the-time-goes-on-one-host.md](where-the-time-goes-on-one-host.md) | the peak on one host: as it is, in memory, and with no replacements |
| [attack-on-the-work-for-66-machines.md](attack-on-the-work-for-66-machines.md) | three testers on the census, elections, restarts and links; the edited tests that are weaker |
