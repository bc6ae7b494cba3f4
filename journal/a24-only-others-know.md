# A24. A disk lost its last second with its worker, and only other processes knew of the writes

**Open,** where only a gateway knows. It is fixed where a worker does.

**Showed.** In the simulator, in a check of the argument for [N3](n3-the-last-second.md). A booking was on three disks. Two were wiped under workers that ran on. The third went back to just before the booking, and its worker died. The route went on without it.

**Cause.** A worker spoke only for its own record, and two lost records stop nothing. [A23](a23-too-few-workers-to-stop-a-route.md) has it mend that record, but it cannot if the disk is empty.
Nor may it call such a record whole again: it may be a zombie, whose successor had promised more.

**Tried.** A first patch had such a worker hold up every rejoin while it looked for its last committed entry, and then tell the suspects by mail to mark themselves as lost. It misfired in seed 729: a worker that an acceptance
had just fenced found its entry on none of the new records, and denounced them. It could not tell an accepted loss from an unseen one. It also hung on that worker's life and on its links to other shards, and needed the entry to be known as committed.

**Fix.** The worker stores its log as a *memo* beside the lost record, in the same write as its first change, so before any rejoin can count that record. The record stays lost.
A rejoin that needs every record reads the memos, and extends its log from any that is more up to date. Any log that the group has had is safe to take so, which the model checks. The route then goes on with the booking, and needs no operator.

A memo begins after an entry that a snapshot has covered. If no other log reaches that entry, a majority has lost it: the route stops and says so, and `accept-loss` lists it. A minority's loss cannot bring that about.
It stops too for a memo that is [too large to take](a47-a-memo-was-taken-in-part.md). A memo names its [era](a25-only-a-paused-leader-knows-the-term.md), and counts for nothing after an acceptance.

**What is left.** A gateway that passed the answer on is not asked. No rule can wait for it: gateways come and go unlisted, a silent one looks like a dead one, and a route must have a leader five seconds after a power cut that took them all.
One that does answer could only narrow the loss, since any other gateway may be served first. It would have to be told each answer's place in the log, and be able to stop a route. That has not been built.
A worker that is paused until it is replaced leaves no memo either.

**Cost.** One write of the log when a worker finds its record lost, and that worker keeps its old entries until it has rejoined. A rejoin without a trusted majority reads each lost record whole, once.
Older programs neither write nor read memos, and an acceptance does not draw on them.

**Test.** `sim.TestAMajorityGoesBackAndOnlyOtherWorkersKnow`, the seven stories in `memos_test.go`, and `wal.TestALogIsExtendedFromAMemo`. `sim.TestAMajorityGoesBackAndOnlyAGatewayKnows` is expected to fail.
