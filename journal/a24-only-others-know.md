# A24. A disk lost its last second with its worker, and only other processes knew of the writes

**Open.**

**Showed.** In the simulator, in a check of the argument for [N3](n3-the-last-second.md). A booking was on three disks. Two were wiped under workers that ran on. The third went back to just before the booking, and its worker died. The route went on without it.

**Cause.** A worker speaks only for its own record, and two lost records stop nothing. A gateway that has passed an acknowledgment on is not asked either.

**Fix.** [A23](a23-too-few-workers-to-stop-a-route.md) closed the case in which a worker can mend its record. The rest could be told, unlike N3, and was not tried. A worker could withhold the rejoin's term while no record has
what it knows to be committed, but that ends with its life. For the stop to last, a record needs a new field, and the rejoin a new rule. To mend a record that is known to be lost would bring back [U4](u4-old-disk-in-a-later-term.md).

**Cost.** None.

**Test.** `sim.TestAMajorityGoesBackAndOnlyOtherWorkersKnow`, which is expected to fail.
