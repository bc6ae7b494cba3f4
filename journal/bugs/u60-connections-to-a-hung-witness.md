# U60. Each clock check left a connection behind while a witness hung

**Showed.** By reading, and then on five real machines with TLS, of which one had its `up` stopped. Each of the other four opened 11 more files a second, and went from about 80 to 640 in a minute. No promise was broken in that time.

**Found by** reading. The reader is not recorded.

**Cause.** [U40](u40-only-frozen-machines-are-heard.md) has each launcher check its clock ten times a second. The hung machine's kernel still accepts connections, and net/http waits for their handshake however long ago the call has ended.

**Fix.** The [check](../../internal/daemon/timecheck/timecheck.go) gives up a connection or a handshake after three seconds. In the same run there were under 150 files after 40 s.
They still grew by about one a second, we infer from the rarer calls between machines, which have no such limit.
That breaks no promise that we know of: no call waits for those files, and by our reading, not by a run, the growth ends when the hung machine's queue of connections is full (`somaxconn`, 4,096 as a rule).

**Cost.** The check has connections of its own, and a witness whose every handshake takes over three seconds is not heard.

**Test.** `timecheck.TestAHungWitnessIsLeftNoConnection`.
