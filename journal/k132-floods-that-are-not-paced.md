# K132. Floods of long polls and of calls to streams are not paced

**Found by** reading, as a limit of [the work on floods](flood.md).

**Cause.** A gateway paces only writes and reads, and holds back only their refusals. If more calls come than it can even refuse, they wait in its sockets. No test shows that wait, or the case of streams.

**Still open. No fix has been tried.** Long polls and streams would have to share that pace.

**Test.** `gateway.TestTheRefusalOfALongPollIsHeldInAFlood`, expected to fail.
