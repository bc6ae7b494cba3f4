# ST7. Behind a proxy, bookings came back 27 s after a failover

A model tester cut a primary's power behind HAProxy, which by default leaves old sessions open, and promoted the standby.

**Cause.** Only TCP decided that a server was dead, and the proxy's kernel answered for it. Each old connection held a call for 12 s, and the driver then waited 15 s to close it.

**Fix.** While a call has run for 1.5 s, the store tries a new connection twice a second. Whenever a new connection leads to another primary, the sockets to the old one are closed.

**Cost.** Those connections, while a server is slow. A frozen old primary that comes first in the URL still delays each new connection.

**Test.** `postgres.TestCallsLeaveAServerThatAProxyHasLeft`.

**Since [TB2](tb2-a-standby-without-fsync.md)** the URL must list the standby after the proxy. So the tester's script, which named only the proxy, is refused at its start, and was staged again with the standby listed.
A model tester who wrote neither judged that copy: its faults, load and limit of 5 s are the same, but it is a little easier, since a shard can reach the promoted server without the proxy.
`postgres.TestCallsFollowAProxyToAPromotedStandbyInTime` closes that way at the failover, and has the same limit. It fails without the fix.
The guards `stuck-call-has-a-new-connection-tried` and `connections-to-an-old-primary-are-closed` show that for both tests, each with one half of the fix.
