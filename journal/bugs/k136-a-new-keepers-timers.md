# K136. Sleepers' timers are late after a keeper has changed

**Found by** a model tester, in [the tests of sleep](../measurements/attack-sleep.md). Of 322 timers, 7 were late.

**Cause.** A keeper learns of a sleeper's timers when it reads its records, and it checks at most 2,000 sleepers a second.

**Still open. No fix has been tried.** A stored list of the sleepers whose timers come soonest would let a new keeper begin with those.

**Test.** `keeper.TestANewKeeperLearnsOfEverySleepersTimersInTime`, expected to fail. It shows the records that are still unread after 5 s, and fires no timer.
In the simulator, with up to 400 routes, the death of the keeper alone made no timer late.
