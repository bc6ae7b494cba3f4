# MV7. A returning disk is refused if every other machine was replaced meanwhile

**Found by** a model tester, on real processes. One of five machines was off while the others were replaced in turn. Its shard then stayed down, and after the next restart no route served.

**Cause.** A new folder learns only the counts of shards that run. So the absent shard's own machine alone remembers it, and `progress.Judge` does not let that one vouch.

**Still open.** [XA1](xa1-two-lost-disks-condemn-a-third.md)'s fix mended it too, but was undone.

**Test.** `progress.TestADiskServesThoughEveryOtherMachineWasReplacedWhileItWasOff`, expected to fail.
