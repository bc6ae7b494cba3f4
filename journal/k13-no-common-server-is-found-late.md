# K13. Two workers with no mailbox server in common can stop a route for six seconds (open)

It is what [M5](m5-no-mailbox-server-in-common.md)'s fix left.

**Showed.** In the independent check, which staged M5 on real processes. A route of three nodes had a dead shard. The leader's machine dropped the packets of one mailbox server, and the other worker's those of the other two.
At `e938bad` the route wrote nothing until the faults ended. At `552bef5`, `a86187e` and `2a8b5eb` it wrote after 4.8 to 6.3 s, and after more than five in six tries of eight.

**Cause.** Waits in a row. In the three tries whose logs we read, the keeper moved a worker 4.0 to 4.9 s after the cut, and the route wrote 0.5 to 2.3 s after that. M5's test has the two workers lose only each other, and at once.
A real link that drops packets must first be found silent, and we infer that this is the difference: with a second in which neither worker has any mail, about every other simulated run is late too.

**Fix.** None has been tried.

**Cost.** Delay only.

**Test.** `sim.TestTwoWorkersThatLoseTheirCommonServerInSilence` is expected to fail.
