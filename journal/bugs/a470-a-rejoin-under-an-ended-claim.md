# A470. A rejoin deposed the leader, although its shard had restarted again

**Found by** the simulator: `TestSeedsWithSleep/successions`, seed 10. A read had no answer after 5 s.
One shard was full and another kept restarting, so the route had no vote to spare. Machines lost 5% of their packets, which held up the gateway's mail for over 2 s.

**Cause.** Each rejoin costs an election, so one whose shard keeps restarting first waits 2 s for it to stay up. But it never checked that the shard had.
Its reads showed later boots, and it ignored that. Only a write would have told it, and the test of its claim was late.
So it raised the term under a claim that had ended, and deposed a leader that served. The next election needed a worker whose connection to its shard had just stalled.

**Fix.** After that wait, a rejoin that has last read another boot from its own shard claims again, and waits again. Nothing changes for a first restart, or for a record that its group needs.

The seed meets the same case earlier, so the fix also changes its course. Confined for a trial to the rejoin that did the harm, it left the run as it was until then, and the read was answered in 3.9 s.

**Cost.** None: there is no new call, and such a rejoin could not have finished.

**What is left.** A restart that no read has shown by then still costs one election. A test of the claim before the term is raised would narrow that, and could not close it.

**Test.** `sim.TestARestartWhileARejoinWaitsCostsNoElection`, with the guard `rejoin-that-waited-notices-another-restart`.
