# CE5. A shard logs that its volume has been reverted, and it has not (open)

**Found by** a model tester, in four runs of four in which `up` was paused, one of them on 0.4.0. Another had seen it on starved cores. The message suggests deleting the landmark. Nothing was refused, and no harm was seen.

**Cause,** by reading. A shard's deputy reads the data folder and then the landmark, while `up` writes both. It then finds the landmark newer.

**Fix.** None has been tried, and there is no test.
