# CB2. A TTL ran down while no gateway reached its stream

**Showed.** A stream with a TTL of 10 s had a live reader. The only gateway was cut off for 20 s, and the stream was deleted. With five gateways, the loss of the reader's own did the same.

**Found by** a model tester, on real processes.

**Cause.** A group took only its own silences for outages. And `mayfly tail` waited 15 s for a dead gateway, which is [CB1](cb5-the-streams-commands-gave-up.md).

**Fix.** Under version 4 of the machine, gateways greet each group that has a TTL, and over 2 s with no greeting is given back as an outage. A gateway finds those groups by a *glance*: a read that wakes no sleeper.
The keepers' sweeper knows which groups are awake, but not whether any gateway reaches them. A plain recheck wakes a group whose end its gateway does not know.

**Cost.** Each gateway reads each group every 2 s, or twice a second while it has a TTL. Such a group logs about two more commands a second. A TTL of about 2 s or less can still end in an outage of the gateways, and so can any if only the way from the client is cut.

**Test.** `streamapi.TestATimeWithNoGatewayUsesUpNoTTL`, with a guard, and `groupclient.TestAGlanceWakesNoGroupThoughItsEndIsUnknown`.
