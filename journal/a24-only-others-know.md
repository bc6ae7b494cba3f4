# A24. A disk lost its last second with its worker, and only other processes knew of the writes

**Open.**

**Showed.** In the simulator, in a check of the argument for [N3](n3-the-last-second.md). A booking was on three disks. Two were wiped under workers that ran on. The third went back to just before the booking, and its worker died. The route went on without it.

**Cause.** A worker speaks only for its own record, and two lost records stop nothing. A gateway that has passed an acknowledgment on is not asked either.

**Fix.** [A23](a23-too-few-workers-to-stop-a-route.md) closed the case in which a worker can mend its record. It cannot if the disk is empty, or from before entries that a snapshot has replaced in memory.
To mend a record that is known to be lost would bring back [U4](u4-old-disk-in-a-later-term.md).

**Tried.** [A patch](a24-denounce.patch) against `d990fec`, of 47 lines. A worker whose record is lost withholds every rejoin's term until it has seen some record with the last entry that it knows to be committed.
If two reads in the same epochs show none, it tells the suspects to mark themselves as lost. The case above then became a stop that outlasted the workers, and ended with nothing lost when the disks came back.
The route also stopped when the leader's worker was the one that died. Seeds 1 to 2,000 passed.

It is not in, since a letter then takes other nodes' records out of a rejoin, and it has these faults:

- The only seed in which it fired, 729, was a mistake. A worker that an acceptance had just fenced found its entry on none of the provisioned records, and denounced them. That can stop the route again.
- By reading, a suspect that is marked in the middle of its rejoin drops its own log, and does not count itself among the lost.
- By reading, a worker that cannot read some shard holds up every rejoin that needs its record.

**Left to try.** That patch, with a worker that forgets its entry when it sees a provisioned record, a marked suspect that starts its rejoin again, and the rule in the model. It would still not ask a gateway,
nor help if the worker dies before its letters arrive.

**Cost.** None.

**Test.** `sim.TestAMajorityGoesBackAndOnlyOtherWorkersKnow`, which is expected to fail.
