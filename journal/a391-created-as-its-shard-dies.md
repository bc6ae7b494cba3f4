# A391. A route that is created as its shard dies is never healed

**Showed** on real processes, in [the independent check](independent-check.md). The route first served when that machine came back, 106 s later.

**Cause.** A group is pending until all its records are made, and only a live one can move.

**Considered.** The catalog could place a pending group anew, under a new ID. That was not built.

**Test.** `steward.TestARouteThatIsCreatedAsItsShardDiesIsHealed` is expected to fail.
