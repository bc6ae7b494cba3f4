# A24. A disk lost its last second with its worker, and only other processes knew of the writes

**Fixed** by [steps](../decisions/steps.md), which also has their cost. Every case needs one disk that went back unseen, and that disk is now found behind. What follows is the earlier fix. It stays for what is left of [N3](n3-the-last-second.md).

**Showed.** In the simulator, in a check of the argument for [N3](n3-the-last-second.md). A booking was on three disks. Two were wiped under workers that ran on. The third went back to just before the booking, and its worker died. The route went on without it.

**Found by** a review.

**Cause.** A worker spoke only for its own record, and two lost records stop nothing. [A23](a23-too-few-workers-to-stop-a-route.md) has it mend that record, but it cannot if the disk is empty.
Nor may it call such a record whole again: it may be a zombie, whose successor had promised more.

**Tried.** A first patch had such a worker hold up every rejoin while it looked for its last committed entry, and then tell the suspects by mail to mark themselves as lost. It misfired in seed 729: a worker that an acceptance
had just fenced found its entry on none of the new records, and denounced them. It could not tell an accepted loss from an unseen one. It also hung on that worker's life and on its links to other shards, and needed the entry to be known as committed.

**Fix.** The worker stores its log as a *memo* beside the lost record, in the same write as its first change, so before any rejoin can count that record. The record stays lost.
A rejoin that needs every record reads the memos, and extends its log from any that is more up to date. Any log that the group has had is safe to take so, which the model checks. The route then goes on with the booking, and needs no operator.

A memo begins after an entry that a snapshot has covered. If no other log reaches that entry, a majority has lost it: the route stops and says so, and `accept-loss` lists it. A minority's loss cannot bring that about.
A memo is taken [whole](a47-a-memo-was-taken-in-part.md), [however large](a48-a-large-memo-stops-a-route.md). A memo names its [era](a25-only-a-paused-leader-knows-the-term.md), and counts for nothing after an acceptance.

**Where only a gateway knows.** Each answer [names the last write](../../internal/node/highwater.go) that is committed, and each request the latest that its courier has been told of. A leader that lacks it answers nothing more. As a rule it is a zombie.
But if it then confirms that it still leads, a majority has lost the entry, and it and its followers mark their records as lost. The route stops as for any other loss, until the disks are back or the loss is accepted.
No minority's fault can bring that about: only a committed entry is ever named, and a leader that is confirmed later has every one.

That first had these gaps, which are closed:

- *An idle gateway made no call.* It now [reminds](../../internal/groupclient/remind.go) each route every three seconds. That takes no store call, unless the leader must look in its history.
- *Calls that wait at the log's end did not count.* Every kind of request is checked, and their answers name a write too.
- *A snapshot had covered the entry.* A place also has the entry's index and logged time. Both only rise, so a decision in the history that is before it by one and after it by the other shows the loss. The answer waits for that fetch.
- *A tick or a repeat had taken the write's index behind that snapshot.* A place says if its index is a decision's, and that decision must then be in the history. An accepted divergence can undo one too, so its replay leaves a key in the state
  for each index of an entry that has diverged, and a missing decision shows nothing there. (At first there was one key, which excused every write, earlier or later. Only commits between `552bef5` and `467497c` wrote it. This program does not read it, nor they the new ones, as a tester showed: do not upgrade from one of those after accepting a divergence under it, while a gateway is cut off.) An older program leaves no such key. If it undoes the very write that a gateway names, the route stops, and `accept-loss` lets it go on with all its log.
- *The history had been trimmed there.* A place also has its decision's scope and ID, and the leader then reads that receipt. One that is missing, or has another index or time, is a loss,
  unless the scope is retired or a divergence was accepted. A trim drops no decision before its full receipt is stored, and older programs write the same receipts.
- *The gateway's last leader had begun with a snapshot, and named only its end,* which is a tick as a rule. Such a leader now [reads](../../internal/node/rsm/history.go) the snapshot's last decision from the history, and names that. Its answers wait for it.
  A trim that empties the history leaves that decision's index, time and name in the state. One that a divergence has made is not named, since the next program may decide otherwise.
  An earlier try had the judge look further back instead, through 64 indexes whatever the tables. Seeds 120 and 1186 then missed the five seconds. This one reshuffled seed 493, which then found [Z15](z15-a-gap-in-the-mail-undid-a-verdict.md).
- *The same term was won again.* The logged time tells the two entries apart.
- *A paused worker left no memo.* Followers hear of the last write from their leader. A worker that finds that its shard has restarted, and that another has had its record since, tells every node, as a courier would. Each keeps that for when it leads.
- *The route was stopped a second time,* after the first disks had come back, by a gateway that had only read meanwhile. It had been told of the empty entry that opens a term. Now only an entry with a decision is named, or a snapshot's end if
  the leader has met none since. A write that was answered meanwhile still stops the route again, as it should: it is lost.

**What is left.** Each of these has two histories in which the route reads the same, and in one of them it must serve.

- *Others are served until the one who knows is heard.* In one history the booking is lost and its gateway is paused. In the other it never reached a disk, and that gateway died. The same disks are wiped in both. So no rule can wait for a gateway,
  or for a paused worker. A shorter time between reminders would only narrow this.
- *A worker had the entry, and had not heard that it was committed.* In the other history it never was, and a later leader rightly replaced it.
- *The history has been trimmed there, and the sailing retired,* so the gateway has been silent for all of `--log-retention`. Nothing is left that differs.
- *Behind a snapshot, the lost write's index is in an entry whose divergence was accepted,* and has no decision or is trimmed. In the other history that divergence undid the write.
- *Behind a snapshot, the gateway has been told only of a snapshot whose last decision a divergence made,* and ticks have taken the lost indexes. In the other history the first program has led again without that snapshot, and made no decision there.
- *The gateway or its leader is an older program,* or one has emptied the history. It says or keeps too little, and cannot be changed.
- *A restore, an era or 500 terms lie between.* In the other history an operator has given the entry up, in the last case with an older program, which begins no era.

**False alarms.** In a trial with the receipt's look, every courier also named four of its earlier places twice a second, at random. In 3,617 fresh seeds the leaders judged 51,419 decisions that way, and 137,038 more behind a trim. No route was stopped.
With a snapshot's last decision named, 10,414 more seeds stopped no route either. Leaders named one in 7,645 of them. One seed was late, for [a slow election](a240-a-restarting-shard-and-a-slow-network.md).

**Cost.** One write of the log when a worker finds its record lost, and that worker keeps its old entries until it has rejoined. A rejoin without a trusted majority reads each lost record whole, once.
Older programs neither write nor read memos. An acceptance draws on them since [V10](v10-an-acceptance-threw-memos-away.md).
Requests, answers, appends and heartbeats are about 20 to 40 bytes longer, and by the last write's scope and ID: 260 bytes more at most. Older programs skip those bytes. A gateway sends each idle route that it has used one message in three seconds, and has one back. See [A90](a90-reminders-went-astray.md) and [A91](a91-reminders-without-end.md).
A gateway's first answer from a new leader waits for a piece or two of the history, if a snapshot has covered all that it knew, or for a receipt if that has been trimmed.
A leader whose log has no decision reads a piece or two more before its first answer. The ticks at the end of its snapshot are then no longer named by their time, as no other tick is. An accepted divergence leaves a small row for each command of the entries that diverged.

**Test.** `sim.TestAMajorityGoesBackAndOnlyOtherWorkersKnow`, the seven stories in `memos_test.go`, and `wal.TestALogIsExtendedFromAMemo`.
For gateways and paused workers, the stories in `sim/hearsay_test.go`, which has one for each gap above, and others in which the route must go on. Every seed fails if a route that has lost nothing is stopped so. With real processes, `e2e.TestAGatewayThatKnowsOfALostBookingStopsItsRoute`.
`sim.TestAMajorityGoesBackAndOnlyAGatewayKnows` has the disk judged by its step, and failed without that.
