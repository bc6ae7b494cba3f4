# K112. An accepted loss did not offer the log that a move had left

**Found by** the model that wrote moves, by reading. [XC3](xc3-the-sweep-took-a-predecessors-record.md) showed it on real processes.

**Cause.** The old record was found only through the mark in the new one, which is lost with the new disk.

**Fix.** Surveys, the choice and the copy take the earlier records from the catalog's entry, and try the group with each in turn. The best log wins. Nothing waits for such a record's shard, which may have been dead for long. If it returns, `predecessors` shows its log.

A new disk that is lost still counts as one loss. It may have rejoined and voted, and nothing that is left can tell.

**Cost.** One more survey for each earlier record, and only of a route that has stopped.

**Test.** `TestAnAcceptedLossKeepsTheRecordThatAMoveLeftAndGoesOnFromIt`.
