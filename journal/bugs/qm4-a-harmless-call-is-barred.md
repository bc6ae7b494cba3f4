# QM4. A harmless call was held back after leaders had died beside it

**Found by** the simulator, in one fresh seed of 700, in which 17 leaders came and went in 16 s. One release of a booking was on trial alone as three of them were lost. Ten seconds after the faults, a new call to release that booking was still not sent, while all others were answered.

**Cause.** A group client could not tell a call that ends its leader from one that was only there. The third failed trial barred a command for 19 s, and the fourth for 60.

**Fix.** [The leader names the call](../decisions/naming-a-fatal-call.md) for as long as it may be running it, and only such a call is barred. To hold a harmless one for over 5 s, two leaders must each die in those 10 ms or so.

**Cost.** Such a trial stops its group's other calls for 10 to 20 ms.

**Tests.** `groupclient.TestOnlyACallThatStandsNamedIsBarred` and `sim.TestACallThatLeadersDiedBesideIsSoonAnswered`. In the latter the workers used to end inside the call, so it was not harmless. They now die as it arrives.

**It is narrowed, and still open.** A model tester found that the story as it first was still fails: there the leaders die while they run the call, after they have named it.
That story is `sim.TestACallThatLeadersDiedAmidIsSoonAnswered`, which is expected to fail.
