# TA6. A keeper's wrong clock put off sleepers' timers, long after it was right again

**Found by** a model tester, on five machines as processes. The keeper of the sleepers restarted while its clock was an hour behind, for 12 s. A timer then fired only when its route was called.

**Cause.** A sleeper's note was dated by one keeper's clock, and the next keeper made it into an alarm, once, by its own. Nothing checks a keeper's clock.

**Fix.** The note is dated by the group's clocks, which its leader reports. A keeper [reckons the time](../../internal/keeper/alarm.go) by the last such report, or until it has one by the middle clock of three or more keepers, or else by its own.
It sets the alarms again whenever the time turns out to be over a second later than they assumed. An alarm never moves to a later time, since an early waking does no harm.

**Cost.** Six bytes in the report of a leader that may sleep, one in its followers', and a member in the keepers' letters to each other. With under three keepers, a clock that leaps ahead wakes the sleepers whose work lies within the leap.

**Under three keepers.** One that started behind was still late. It now goes by the latest of its own clock, the other keeper's, and the middle one of the catalog's workers, which never sleep and put their time in their reports.
An only keeper always has those. Its test had no catalog, unlike any real cluster, and now has one.

**What is left.** A note that a single machine wrote while its clock was ahead misleads a keeper that restarts alone after the correction, until the route is next woken.

**Test.** `sim.TestAKeepersWrongClockDelaysNoSleepersTimer` and `TestAnOnlyKeeperWhoseClockStaysBehindDelaysNoTimer`. `sim.TestASleepersTimerFiresThoughItLeftWhileTheOnlyClockWasAhead` is expected to fail. So is `sim.TestASleepersHistoryAgesWhileItsLoggedTimeIsAhead`: on several machines, a sleeper erases nothing until the clocks have reached its logged time.
