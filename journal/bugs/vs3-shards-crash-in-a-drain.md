# VS3. Two shards that crashed in a drain kept routes down beside one dead machine

**Showed.** One machine of seven was dead. Just after a route had switched to its new record, the draining shard's process and one other were killed. The route stayed down until the dead machine returned.

**Found by** a model tester's search of `17bf798e`, with faults in combination.

**Cause.** The new record had never rejoined, so it was not whole. The old one could not vouch for it, since its shard had restarted. Nobody read that shard's streak.

**Fix.** In its own rejoin, an heir is whole if the old record was whole until it was closed, and its own shard's streak reaches back to the boot under which it was begun. It rejoins first, and is then a trusted witness for the others.

**Cost.** Two reads every 0.3 s, by an heir that lacks one witness.

**Tests.** `sim.TestShardsCrashInAMoveBesideADeadOne` and `sim.TestAnHeirThatMayHaveLostSomethingIsNotWhole`, with two guards.
