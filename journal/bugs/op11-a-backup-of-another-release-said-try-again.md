# OP11. `backup` said "try again" to a cluster of another release

**Found** by a model tester, who ran the new `mayfly backup` before the upgrade.

**Cause.** It took dumps from shards of any protocol, and then dropped the error with which they refused its reads.

**Fix.** It checks the protocol of each dump's answer. If no shard has its own, the error names both numbers.

**Cost.** None.

**Test.** `e2e.TestProgramsOfTwoProtocolsRefuseEachOther`.
