# TE7. With `--idle-after` from one machine, groups of streams did not stay asleep

**Found by** a model tester, on real processes. The other machines' sweepers went on calling them.

**Cause.** The admin server was told whether routes sleep only at its start.

**Fix.** It is told at each change to the list. The limit on routes and `/readyz` follow that too.

**Cost.** None.

**Tests.** `TestARunningMachineLearnsThatRoutesSleep`, `TestTheLimitOnRoutesFollowsAChangeOfSleep`.
