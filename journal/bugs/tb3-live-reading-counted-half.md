# TB3. A stream expired within its TTL of a live reader's leaving

**Found by** a model tester, on real processes. With a TTL of 20 s, a reader followed for 9 s, and got 404 when it came back 14 s later.

**Cause.** A follower renewed only every half TTL, and not when it left.

**Fix.** It renews when it leaves. In case its gateway dies, it also looks every tenth of the TTL, between a second and a minute. A goroutine of its own does both, since a write to a slow reader had held renewals up too.

**Cost.** One more read for each wait on a stream with a TTL, and more while it lasts.

**Tests.** `TestATTLCountsFromWhenALiveReaderLeaves`, `TestASlowReaderKeepsItsStreamAlive`.
