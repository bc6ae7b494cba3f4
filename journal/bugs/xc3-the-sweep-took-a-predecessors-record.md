# XC3. The sweep erased a predecessor's last whole record

**Found by** a model tester, on real processes. A loss was accepted between a move's switch and its rejoin. The old record was whole and mounted, yet `accept-loss` said that everything was lost, and the record was erased within 15 s.

**Cause.** Four places each had their own idea of which records are needed, and three asked only about the live group. A succession clears `Joining`, so the sweep saw a finished move.

**Fix.** [One rule](../../docs/internals/deleters.md), `Entry.Kept`, for the sweep, drains, `safe-to destroy` and damaged shards. A predecessor keeps every earlier record that its moves have left, until it is dropped. That includes the record on a shard that was healed away and returns later.
The sweep also waits until it sees a majority of the live group's records intact, since a stopped route may have no other log. The catalog's machine keeps the old rule for `opForget`, so stored logs replay as they did.

**Cost.** One read of each of a group's records before its old one is erased. A shard with such a record cannot be drained until the predecessor is dropped.

**Tests.** `TestAnAcceptedLossKeepsTheRecordThatAMoveLeftAndGoesOnFromIt`, `TestAStoppedRouteKeepsTheRecordThatAFinishedMoveLeft`.
