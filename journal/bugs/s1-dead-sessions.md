# S1. PostgreSQL kept dead shards' sessions for two hours, and then let nobody in

**Showed.** After two power cuts of Mayfly's machine the server had 60 sessions and the shards no connection, and `up` often could not start.
A dead link of 6 s leaked sessions too.

**Found by** the first search of `52f117e`.

**Cause.** The shards give a silent connection up after 3 s, and the server kept its end for the kernel's two hours. The shards take 64 of its 100 connections.

**Fix.** Every session sets the server's keep-alives and its limit on retransmission, which needs no privilege. A dead session ends in about 10 s.

**Cost.** A small packet each way every 2 s on an idle connection.

**Test.** `postgres.TestTheServerEndsTheSessionsOfAShardThatHasLostPower`.
