# A24. A disk lost its last second with its worker, and only other processes knew of the writes

**Fixed** where a worker knows, and from the first call of a gateway that knows. **Open** before that call, where no fix is possible.

**Showed.** In the simulator, in a check of the argument for [N3](n3-the-last-second.md). A booking was on three disks. Two were wiped under workers that ran on. The third went back to just before the booking, and its worker died. The route went on without it.

**Cause.** A worker spoke only for its own record, and two lost records stop nothing. [A23](a23-too-few-workers-to-stop-a-route.md) has it mend that record, but it cannot if the disk is empty.
Nor may it call such a record whole again: it may be a zombie, whose successor had promised more.

**Tried.** A first patch had such a worker hold up every rejoin while it looked for its last committed entry, and then tell the suspects by mail to mark themselves as lost. It misfired in seed 729: a worker that an acceptance
had just fenced found its entry on none of the new records, and denounced them. It could not tell an accepted loss from an unseen one. It also hung on that worker's life and on its links to other shards, and needed the entry to be known as committed.

**Fix.** The worker stores its log as a *memo* beside the lost record, in the same write as its first change, so before any rejoin can count that record. The record stays lost.
A rejoin that needs every record reads the memos, and extends its log from any that is more up to date. Any log that the group has had is safe to take so, which the model checks. The route then goes on with the booking, and needs no operator.

A memo begins after an entry that a snapshot has covered. If no other log reaches that entry, a majority has lost it: the route stops and says so, and `accept-loss` lists it. A minority's loss cannot bring that about.
It stops too for a memo that is [too large to take](a47-a-memo-was-taken-in-part.md). A memo names its [era](a25-only-a-paused-leader-knows-the-term.md), and counts for nothing after an acceptance.

**Where only a gateway knows.** Each answer [names an entry](../internal/node/hearsay.go) that is committed, and each request the latest that its courier has been told of. A leader that lacks it is as a rule a zombie, so nothing is done
until the request would be answered. By then the leader has confirmed that it still led after the request came, which shows that a majority has lost the entry. It gives no answer, and it and its followers mark their records as lost.
The route stops as for any other loss, until the disks are back or the loss is accepted. Entries are not compared across a restore, an era, or 500 terms, which an older program's acceptance may have put between them.
The request itself may have taken effect, as may any that is not answered.

**What is left.** Other gateways are served until that call. Take a history in which the booking is lost and its gateway is paused, and one in which the booking never reached a disk and that gateway died. The same disks are wiped in both. Every
other process reads the same bytes and gets the same mail, and in the second the route must serve within five seconds. So no rule can wait for a gateway.

These could be narrowed, and are not. An idle gateway does not call by itself, and nor do calls that only wait at the log's end count. Once a later leader's snapshot has covered the entry's position, and it is out of memory, the log no longer shows
what was there. Nor does it if the same term was won again and has come as far.
A worker that is paused until it is replaced leaves no memo. And by reading, a rejoin takes no more of a memo than makes 3 MB of log.

**Cost.** One write of the log when a worker finds its record lost, and that worker keeps its old entries until it has rejoined. A rejoin without a trusted majority reads each lost record whole, once.
Older programs neither write nor read memos, and an acceptance does not draw on them.
Any entry counts, even one with no write. So if the first disks come back and the route goes on by itself, a gateway that was answered meanwhile, if only to a read, stops it once more. We saw that in the simulator. An acceptance ends it.
Requests and answers are about 8 to 30 bytes longer. Older programs skip those bytes, and stop no route.

**Test.** `sim.TestAMajorityGoesBackAndOnlyOtherWorkersKnow`, the seven stories in `memos_test.go`, and `wal.TestALogIsExtendedFromAMemo`.
For gateways, `sim.TestAGatewayThatKnowsOfALostWriteStopsTheRoute` and `sim.TestAGatewayDoesNotDisputeAnAcceptedLoss`. Every seed fails if a route that has lost nothing is stopped so. With real processes, `e2e.TestAGatewayThatKnowsOfALostBookingStopsItsRoute`.
`sim.TestAMajorityGoesBackAndOnlyAGatewayKnows`, whose gateway makes no call, is expected to fail.
