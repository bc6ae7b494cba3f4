# P6. Two wrong clocks of five, and a machine down, expired holds early

**Showed.** With the first form of [U1](u1-one-wrong-clock.md)'s fix, five machines had every role. Two clocks jumped 30 s ahead while a third machine was down, and five routes of six logged that time.

**Found by:** not recorded.

**Cause.** A gateway on one of the two counted as a third machine. And a leader that had heard three nodes on those two did not wait for the rest, as it did if they were on one.

**Fix.** A gateway's courier has its machine in its name, which older programs take as any other, and that machine counts once. A leader waits 300 ms for nodes that may be
elsewhere whenever it has heard fewer machines than a quorum.

**Cost.** Two against two is a tie, and writes wait ([U7](u7-tie-of-clocks.md)) unless [P8](p8-two-vouch-for-each-other.md)'s fix ends it. With three machines up and one of them wrong, a gateway on one of them no longer breaks the tie, so writes wait
until the wrong machine's launcher has given up its workers. A library client still counts as a machine of its own.

**Test.** The stories "two wrong machines and a gateway on one" and "three nodes on two wrong machines".
