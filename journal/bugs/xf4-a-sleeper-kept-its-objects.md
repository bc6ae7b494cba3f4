# XF4. Deleted bytes stayed in S3 for as long as their group slept

A model tester deleted a stream under `--idle-after`. Some 40 objects still had its bytes after 260 s, and nothing would delete them.

**Cause.** Only every fourth claim swept a partition, and never the objects of the present incarnation, whose writes might yet land.

**Fix.** A process that has deleted from a partition sweeps it once its writes have stopped for 20 s, and a function does so before it ends. That takes its own uploads too, if their writes can no longer land. The hourly sweep also takes each partition that has gone idle, once.
To take uploads by their age would have let a timeout destroy a value. To raise a sleeper's fence would have beaten the bid of a worker that was waking.

**Cost.** More sweeps, each of which may read all of a partition's rows. One is not repeated for a hundred times as long as it took, or an hour.
If the process is killed before its sweep, the objects of that last incarnation wait for the group's next waking.

**Tests.** `dynamo.TestAWriterSweepsWhatItHasDeleted`, `TestAnIdlePartitionIsSweptThoughItsWriterHasDied`.
