# MV7. A returning disk is refused if every other machine was replaced meanwhile

**Found by** a model tester, on real processes. One of five machines was off while the others were replaced in turn. Its shard then stayed down, and after the next restart no route served.

**Cause.** A new folder learns only the counts of shards that run. So the absent shard's own machine alone remembers it, and `progress.Judge` does not let that one vouch.

**Fix.** A seed that knows nothing of a shard [asks the other seeds](../../internal/daemon/witness/inherit.go), but not the shard's own machine. It takes the furthest history if most of them know its last run, and none knows of a run that it lacks.
So it vouches only for what most of them would have, and knows as they did when the disk has gone back. [XA1](xa1-two-lost-disks-condemn-a-third.md)'s fix had mended this by letting the machine vouch for itself, and was undone.

**Cost.** Up to eight rounds of calls a second, while a seed lacks a shard. Seeds that lose their folders at the same time inherit nothing, which is XA1.

**Tests.** In `progress`: `TestADiskServesThoughEveryOtherMachineWasReplacedWhileItWasOff`, `TestSeedsThatWereReplacedKnowThatAnAbsentMachineHasGoneBack` and `TestWhatANewSeedInherits`.
