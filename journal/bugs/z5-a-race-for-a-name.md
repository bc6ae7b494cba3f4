# Z5. `CreateFor` succeeded for a group that runs another state machine

**Showed.** Two library clients created one name at once, for two machines. Both succeeded, five times of five, and the loser's writes were run and saved by the other machine.

**Found by** an independent tester, on real processes.

**Cause.** The client looked for another machine only before its command, and the catalog passes over a name that is taken.

**Fix.** It looks again afterwards. The loser gets `ErrInvalid`, as it does when it comes second. Other names in its call may have been created.

**Cost.** One more read of the catalog for a creation that names its machine.

**Test.** `catalog.TestTheLoserOfARaceForANameIsToldOfTheOtherMachine`. In the first case no race is now won twice.
