# QI2. `chaos` counted a pause that was still going on as a late recovery

**Showed** once, in `chaos.TestPromisesHoldOnRealProcesses`: after `mayhem`, all four routes wrote after 6.7 s, within 0.1 ms of each other. The load's longest gap was 0.5 s.

**Cause.** It had paused the only keeper, and its next step took 6.7 s, probably to ask that keeper for victims. It then resumed the keeper and a worker, and probed. But `mayhem` had undone those pauses itself, so the time still ran from the last harm.

**Fix.** The time runs from when the last pause ends, as it does when `recovers` ends it. Only a process that is still stopped counts: at first, to wake one that was dead or awake started the time again.

**Test.** `chaos.TestAPauseLastsOnlyWhileItsProcessIsStopped`.
