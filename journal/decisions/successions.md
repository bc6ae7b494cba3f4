# An accepted loss makes a new group

**Problem.** An accepted loss used to mend a group's records in place. Two histories then had one ID, and a row of bugs came from telling them apart:
a paused leader that was still heard ([A25](../bugs/a25-only-a-paused-leader-knows-the-term.md), [A60](../bugs/a60-a-forgotten-leader-answered-a-read.md)), and acceptances that were cut short or
followed by another loss ([A46](../bugs/a46-an-acceptance-without-its-term.md), [A83](../bugs/a83-lost-just-after-an-acceptance.md), [A110](../bugs/a110-intact-records-that-lack-the-best-log.md),
[A121](../bugs/a121-the-reserve-was-marked-too-late.md), [V20](../bugs/v20-half-an-acceptance-shut-out-memos.md)). Each got a rule: eras, a bound on a term's leap, a reserve, an order of writes.
The worst had none. If the loss was accepted by mistake, the real disks were found behind as they returned, and were refilled with the empty log.

**Decision.** The route goes on as a group with another ID, so in other partitions, and under another name in the mail.

1. The catalog ends the group. From then on the [registry](registry.md) refuses its rejoins.
2. A keeper closes its records with the last claim there can be, which changes no data.
3. Only then does it choose the best log, with memos. The catalog stores the choice.
4. Any keeper copies that log to every record of the successor, under provisioning's rule for late writers.

After step 2 each old record is closed, or returns under a new boot and cannot rejoin. So the old group has no trusted record, whoever staffs or calls it.

| option | why not |
|---|---|
| In place, and one more rule: a refill keeps the values that it replaces | Reasoned only. It saves the real records, but keeps eras, the reserve and their order of writes |
| A successor that reads its predecessor's tables where they lie | Reasoned only. It saves the copy's time and room, but the predecessor could never be dropped, and the tables might be on one disk |
| Copy to one record, and let the others rejoin from it | That is A83 again: a majority without the best log passes for the group |
| Store only the chosen log's last index and term | A term that was lost whole can be won again, so two disks can have different logs with one end. The choice has a digest |
| Each keeper claims the new record for itself, and copies | Keepers stand in for a slow one, and would fence each other in a long copy. They share one bid for the tables, which are the same bytes whoever writes them, and take a claim of their own only for the log |
| Look for the snapshot's tables for ten seconds, as the operator's preview does | A log whose lost table lies further on would be chosen, fail to copy, and be chosen again. The choice reads every table, which is one more pass beside the five of the copy |

**What went.** Eras in letters and in a courier's places, the reserve, the acceptance's order of writes, the dates that erasers left, and a courier's revival of
a deleted group. Package `provision` went from 1,395 to 1,185 lines, though it now copies snapshots.

The bound of 1,000 on a term's leap went too. It only kept out a zombie from before an acceptance, and no such zombie has the group's ID now. A leader had
also ignored a gateway's word of a write that was 500 terms from its own. It no longer does, so that detector is a little stronger.

**What stays for stored records.** A record's era is still read, and a rejoin hands it on, so that a memo or a disk from before an old acceptance counts for nothing.
A term that is a time still makes the index leap. An old acceptance that was cut short leaves a group that waits, and can be succeeded, or that has the best log:
`TestAnAcceptanceInPlaceThatWasCutShortLosesNoMore` writes each such state by hand. No folder of one was recorded.

**Wrong guesses.**

- *Closing the records stops the group.* It stops writes. But a leader proves a read by a majority of stored terms, and a closed record kept its term and its epoch, so it
  would have proved reads for ever. An eraser had hidden that, by deleting what it closed. A closed record is now never trusted. Without that, the story
  "predecessor is asked for a read" gets its answer.
- *A closed record is an erased one.* The provisioner took it for empty, which would have made every successor empty. Now it has its log for as long as that reads back,
  snapshot and all. So a record that an eraser has closed and not yet begun on is a candidate too. To a rejoin it is still empty.
- Two of the new stories first passed with their guards off. The copy had failed for another reason, since the snapshot that it needed had changed or gone. They now wait until every record has the same one.

**Limits.** A shard knows nothing of groups. If a real disk is found behind, the shard adds its mark to the predecessor's record as to any other, and a worker from before may add a memo.
Neither touches the log. [N3, A24 and A120](../bugs/a24-only-others-know.md) are no nearer a fix: nobody sees those losses, so nobody accepts one.

**Evidence.** The simulator's operator now makes successors with the real provisioner, and a stand-in for the catalog. Its check *one history* fails if a predecessor answers a call that
began after its successor went live, or has a record rejoin. `TestSeedsInWhichLossesAreAcceptedByMistake` accepts losses of healthy routes in the storm, with two keepers that pause at any step and callers that stay with the old group.
The route keeps its model and its clients' history, so every check goes on across the two groups. In 3,000 seeds it accepted 6,696 losses, 58 sources went before they were copied, and none broke safety. Seed 1209 was late with a page of the history, on a slow network, 3 s after its succession had ended. That looks like [L5](../bugs/l5-calls-in-a-row.md).

Each of these has a guard that a story or a test catches: partitions of its own, the closing, choosing after it, the digest, the rule for late writers, and the registry.
Ending before closing is the order of the catalog's stages, and no line of the provisioner. `TestClosingBeforeEndingLetsTwoGroupsAnswer` plays the other order, and demands the harm.
