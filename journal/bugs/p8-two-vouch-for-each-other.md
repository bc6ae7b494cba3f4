# P8. Two wrong machines vouched for each other

**Showed.** With [P6](p6-two-wrong-clocks.md)'s fix, in one try of five. Two clocks of five jumped a year ahead while a third machine was down, and one route of six logged that time 2.2 s later. With only one launcher up, on one of the two, it showed in both of two tries:
of 664 holds for a day 498 expired, and 166 seats were given twice. With the fix none expired.

**Found by:** not recorded.

**Cause.** The launchers took two against two for a good verdict, and kept their workers. A route that was heard only on those machines then had nothing to contradict them. That the first route was so placed is
inferred from the 2.2 s, which is how long a leader doubts its only clock. A leader that heard both machines did not wait at all, as the simulator shows.

**Fix.** It takes three clocks to vouch for one. A tie gives no verdict, so machines that have leapt give up their workers ([U9](u9-leap-without-a-verdict.md)), machines that have just started run none, and the others go on.
Two that drift apart from two have no leap to tell them which they are, so a tie of under 3 s goes against all four. A leader whose clock has leapt waits whenever it hears fewer machines than a quorum.

**Cost.** A launcher starts only once three clocks agree. So with two machines down and one clock wrong, a restart of the other two stops every route ([U7](u7-tie-of-clocks.md)). They could not tell that
from being the two wrong ones themselves. [U12](u12-two-of-three-drift.md) was what was left.

**Test.** `timecheck.TestOnlyMostOfTheClocksOutvoteOne`, and the story "the only two clocks leap".
