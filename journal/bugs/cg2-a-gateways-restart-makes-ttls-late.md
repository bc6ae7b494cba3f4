# CG2. A gateway's restart makes TTLs late (open)

**Found by** a model tester, who attacked the fix of [CB2](cb2-a-ttl-ran-with-no-gateway.md). After a restart of 0.25 s, streams ended about 2.6 s late, in four kills of four. The manual allows the outage and 1.3 s.

**Cause,** by reading. The new gateway's first glance comes before it has the list of groups, so `keepGreeting` waits 2 s for its next.

**Fix.** None has been tried, and there is no test. It errs on the safe side, where CB2 lost appends.
