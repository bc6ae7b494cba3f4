# DA2. An overload hid a machine whose datagrams had just stopped

**Found by** the model developer who wrote [QO4's fix](../decisions/one-budget.md), and listed as its price. No release had it.

**Showed.** In simulated time, every machine of 40 was late. One that knew of a rollback then had its datagrams blocked. The shard went on serving for over three seconds, whether or not that machine was in its circle.

**Cause.** To spare late machines, none was called in an overload if it had sent a datagram in the last ten seconds. Otherwise one of the circle is called after 10 ms, and any other after a second.

**Fix.** That rule is gone. No protection is given up for speed.

**Cost.** Eight shards among 100 late machines make 130 calls a second, for none, and 590 once answers take 2 s. Their questions are 1,400 to 2,600 a second, for 1,200 to 2,000.
QO4's test now allows those calls, at one a second for each machine that a shard may call.

**Test.** `rollback.TestAnOverloadHidesNoMachineWhoseDatagramsHaveJustStopped`.
