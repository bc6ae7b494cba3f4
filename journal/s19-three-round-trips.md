# S19. A PostgreSQL that took 0.6 s for a round trip stopped its shard

**Found by** the model that built [steps](steps.md#cost), when it measured their cost. In 12 s, one client made 1 write at 0.6 s and none at 1.2 s. Before steps it made 18 and 9.

**Cause.** A write's answer waits for a step, which is taken once the write has ended. On PostgreSQL a step is [a read and a bid](../internal/shard/stamp.go). That makes three round trips in a row, and the caller waits 1.875 s.

**Not yet fixed.** Steps stay, since they close a loss of data. [Limitations](../docs/limitations.md#routes-that-stop) has the remedy. None of these has been tried, and the numbers are worked out.

| option | what stands against it |
|---|---|
| Drop the step's read | It finds a database that has gone back under its boot. And two round trips still outlast a caller from 0.94 s each. |
| Take the step while the write is under way, on another connection | The step may land first. A disk could then have the step and lack the write, and pass for whole. |
| Have callers wait three times as long | A shard that hangs is given up that much later, and an election's calls take three times as long as promised. |
| Send the step behind the write, in the same round trip | It is the likeliest fix, but not a small one. The store needs a new call, which also does the read's check, and the tally a new rule. |

**Test.** `progress.TestAWriteToASlowDatabaseIsAnsweredWhileItsCallerWaits` is expected to fail. It runs the real stepper in fake time, on a store in memory with round trips of 1.2 s.
It leaves the read out, so it shows the broken promise and not the threshold of 0.6 s.
