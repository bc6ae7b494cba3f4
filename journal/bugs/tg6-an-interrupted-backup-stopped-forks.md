# TG6. An interrupted backup stopped forks for 30 s

**Found by** a model tester, on real processes. Ctrl-C or SIGTERM came within its pause of forks.

**Cause.** It ended its pauses under the context that the signal had cancelled.

**Fix.** Pauses and their ends outlast that context, each within its 2 s.

**Cost.** An interrupted backup can take 4 s more to exit. After SIGKILL, forks still wait 30 s, as the manual now says.

**Test.** `TestNoForkWaitsForABackupThatIsInterruptedOrHeldUp`.
