# SM9. Long appends through several gateways starved each other

**Found by** a model tester, on real processes. Of 60 appends of 2 MB through three gateways, none was saved in 70 s.

**Cause.** Each gateway staged all that it had admitted at once. They shared the group's rate, and none was whole in time.

**Fix.** A gateway stages 2 MB at a time in a group, four parts of each append at once, in the order of arrival. An append gets 429, and stores nothing, if it has had no turn after 6.5 s, or then has less than twice the time that the last one took.

The first try staged 4 MB with all parts at once, for any append whose turn came within 5 s. That passed the script, but its test failed now and then: late ones were staged in vain, and refused parts backed off for a second.
The test's group also had no queue at all, and so idled for almost half the time. It now has a leader's.

**Cost.** None that was seen. In one rough run each on four cores, the 60 were saved within 20 s, and a lone writer of 1.9 MB appends had 7.4 MB/s against 6.3 before.

**Tests.** `TestLongAppendsThroughSeveralGatewaysAreAllSaved`.
