# SM9. Long appends through several gateways starved each other

**Found by** a model tester, on real processes. Of 60 appends of 2 MB through three gateways, none was saved in 70 s.

**Cause.** Each gateway staged all that it had admitted at once. They shared the group's rate, and none was whole in time.

**Fix.** A gateway stages 4 MB at a time in a group, in the order of arrival. An append that has had no turn after 5 s gets 429, and has stored nothing.

**Cost.** Gateways do not know of each other's turns. By the arithmetic, about ten that all flood one group would starve each other again.

**Tests.** `TestLongAppendsThroughSeveralGatewaysAreAllSaved`.
