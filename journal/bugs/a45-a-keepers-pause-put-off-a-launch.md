# A45. A keeper that woke from a pause left a slot empty for three times as long

**Showed.** In the simulator's seed 2766325515194195. The only keeper was paused for seven seconds, and the crew was killed meanwhile. It launched four workers when it woke, and not the fifth.
The route needed that one to rejoin, and had no leader after five seconds.

**Found by** a soak.

**Cause.** One of the fixes for O12 waits for a worker that was given up and speaks again, and fixed the end of that wait at once, by the keeper's allowance for late mail.
The dead worker's last reports were the first mail that the keeper read. It had yet to hear its own, so it took its pause for the mail's delay.

**Fix.** The slot notes when the worker spoke. The wait goes by the allowance as it is at each look, like the keeper's other waits.

**Cost.** None was seen.

**Test.** `keeper.TestAKeepersPauseDoesNotPutOffASuccessor`.
