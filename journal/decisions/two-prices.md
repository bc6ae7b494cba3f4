# Two things that 0.3.0 did, and what they cost

[The witnesses' rule](marks.md) differs from 0.3.0 in two corners. We tried to have both sides of each. A model tester's report and the changelog's own warnings showed them.

## A machine is paused beside two dead ones

0.3.0 went on, and so lost writes when that machine had been resumed from a snapshot ([N4](../bugs/n4-memory-goes-back.md)). The first fix stopped every route in both cases, at any size.

**On five machines no rule has both.** B and C are silent to A, D and E at a time T.

- **Run X.** B and C are dead. A is paused from T for a minute.
- **Run Y.** A's memory is copied at T. The network then parts A, B and C from D and E. Those three are a healthy majority, so within 5 s they must sell a seat. A minute after T, A is resumed from the copy, and B and C die.

A, D and E see the same in both. So either X stops, or Y does not sell, or Y sells the seat again. `marks.TestHowManyDeadMachinesAPausedOneGoesOnBeside` searches both numbers of saves that let five machines serve with two down.

**On six there is a rule, and it is built.** Three other machines have saved each mark, so beside two silent ones a machine that knows does answer. The first rule allowed only one, to leave room for a second machine that has gone back.
But a machine that has run all the time has forgotten nothing. Each answer now says for how long its process has run without a gap, and the shard checks that its steady clock has lost no time. If all that answer have run on, one more may be silent.

| machines | a paused one went on beside | now | if another was paused or has restarted too |
|---|--:|--:|--:|
| 5 | 0 | 0 | 0 |
| 6 or 7 | 1 | 2 | 1 |
| 8 to 64 | 2 | 3 | 2 |

Five machines still go on beside one dead one, by their streaks. Above twelve, a machine whose clock the shard has never read does not count as having run on, so the last column may apply.

| option | verdict |
|---|---|
| Excuse a pause that most seeds have shared | That is also one machine resumed beside two that were paused. |
| Drop silent machines from the panel, and take them back only by a handover | X goes on and Y is safe. But Y's majority then waits for D or E, which breaks the five seconds for plain partitions. |
| The same, and take them back after 3 s | It excuses only pauses under 3 s, by a timeout that grants. |
| The same, for machines that refuse connections | They have restarted, so nothing is owed them. But a machine with no power refuses nothing, so it would mostly help our tests. |
| On six, count any machine that answers | Simpler, and two paused machines go on too. But two that are resumed together would lose a write, which the first fix prevents. |

Tests: `rollback.TestAnAbsenceCountsAsARestartUnlessEveryWitnessAnswers` with three more guards, and `e2e.TestOneOfSixMachinesIsPausedBesideTwoThatAreDead`.

## Three of six machines are reverted, and only a dead seed knows

0.3.0 waits for every seed after a power cut, and so catches this. **Now it loses the write,** until the seed returns and stops the shards. That is exactly the price of [L3](../bugs/l3-restart-beside-a-dead-shard.md), and no rule has both.

- **Run X.** C and D lose power, and at T so do the rest. E does not come back. Six machines are to go on.
- **Run Y.** At T the disks of A, B and F are copied, with their landmarks. A, B, E and F are four of six, so they must sell a seat. The power fails, the copies are put back, and E does not come back.

The five that answer hold the same bytes in both. `marks.TestSixMachinesBearAThirdThatGoesBackOnlyByWaiting` has the three choices:

| saves | goes on beside a dead one | bears three that go back | serves with two down |
|--:|---|---|---|
| 4, as built | yes | no | yes |
| 4, and wait as 0.3.0 did | no | yes | yes |
| 5 | yes | yes | no |

It falls under [the first assumption](two-assumptions.md): no machine that answers has any evidence. With two reverted, or with C or D up for a few seconds after T, the loss is found.
0.3.0 already lost the same write where the machine that knew was no seed. The case is in `witness.TestADiskGoesBackWithEveryWitnessThatAnswers`, among N1's, and in the changelog.
