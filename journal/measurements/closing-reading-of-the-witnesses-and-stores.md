# A closing reading of the witnesses and the stores

A model tester who wrote none of it read `0af59ccc`, `8dab8940`, `fdb786e1` and `b1075edc`. It found no loss and no wrong answer.
It found [WF1](../bugs/wf1-a-lost-zone-held-up-claims-and-votes.md), which is fixed, and [WF2](../bugs/wf2-a-chief-that-paused-with-its-zone.md), which is fixed in part.

## By reading

- **A test of a claim** shows only a counter and a boot. A claimant hears of its bid only once that is witnessed, so "fenced" is the only verdict that can rest on an unwitnessed bid. A database that goes back by a crash, a restore or a failover has another boot, which the test itself meets.
- **One accidental protection is gone.** If PostgreSQL is resumed from a snapshot of its memory, a zombie's test can pass until the next write or count finds that out. On a busy shard it used to wait for that write; on an idle one it never did. The manual forbids such a resume. It was not staged. For that, `0af59ccc` was then taken out.
- **DynamoDB and buckets have no tally,** so `0af59ccc` changes nothing for them.
- **`runMarked`** still takes the mark before anything is sent, so a read that sees a write still waits for its step.
- **The changed tests.** `TestCensusesDoNotOverlapWhileMostMachinesAreSlow` went with its rule, which was only pacing. `TestShardsAskLessOfEveryKindInAnOverload` bounds what it was for. QD2's test became stricter. The pinned answer to a census changed, in a protocol that is not released.

## In simulated time

Only a bystander knew better, among 14 and 70 machines. Seven conditions, from lost datagrams to stuttering machines and a chief that died, ran on 20 seeds each, before the pacing and after.
No claim or vote got through, and no call of a resumed shard. A plain call did only where the bystander itself stuttered on a slow network, and so had 20 ms: in 14 runs of 40 before, and 8 after.

Up to 21 faults of chiefs, zones and minorities ran on 14 to 160 machines, and a few on 1,000. After the fixes no call waited over 1.8 s, on 14 and 160.

## On real processes

These had both fixes, four cores and 55 to 70 customers a second. Every answer was recorded and checked, and every promise was kept. Each ran once.

| cluster | faults | the longest that a route decided no write |
|---|---|---|
| 15 machines in three zones | The first chief unplugged, paused or mute. Two chiefs cut off, also just after every `up` had paused, or with `up` hanging. Their zone cut off or paused. Seven machines unplugged. Old data folders and old disks. Then a backup and a restore | 1.1 s |
| the same | That zone runs for 50 ms in every 850 | 4.3 s in four such faults; see WF2 |
| the same, founded by 0.3.0 | A full stop under load, as the manual says, and ready 3.5 s after the start. Then a cut zone, healing, old data folders, a drain and a join, power cuts, and a restore | 3.3 s, in the upgrade |
| six machines on one PostgreSQL | Stale leaders, paused majorities, crashes of the database beside paused workers, short pauses of anything, and a cut. 15 zombies were fenced | 1.9 s while only a minority failed |

The tests of `internal/shard`, `internal/daemon/witness`, `store/postgres`, `store/dynamo` and `store/bucket` pass. So do 49 in `e2e` on tables, buckets, databases and standbys, and four on large clusters and resumed memory. Only those reverted a database or resumed a machine.

## Not tried

More than 15 machines as processes, so neither relays nor QO4's overload ran there with WF1's fix. A distant database, since no delay could be put on the link. Real DynamoDB or S3.
