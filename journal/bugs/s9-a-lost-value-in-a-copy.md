# S9. A lost value in a shard's copy of the routes was never repaired

**Showed.** After one flipped bit, `mayfly status` went on naming the shard until one of those 256 routes changed.

**Found by** the first search of `52f117e`.

**Cause.** The keeper compared only the keys of a copy, and a lost value keeps its key.

**Fix.** It reads the first five bytes of each value too, and puts a lost one again.

**Cost.** Once a second each shard reads its copy's values, where it read only their keys. Only those five bytes are sent.

**Test.** `catalog.TestAValueThatADiskHasLostIsPutAgain` and `e2e.TestAShardsCopyOfTheRoutesIsMended`.
