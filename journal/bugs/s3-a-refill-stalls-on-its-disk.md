# S3. A refill onto an ordinary disk wrote the same tables over and over

**Showed.** One shard of a cluster with 100 routes was replaced by an empty disk of 25 MB/s. Its 430 MB took 75 s, and 22 GB of traffic.

**Found by** the first search of `52f117e`.

**Cause.** The shard did all that was queued, however long it had waited. With over 1.5 s of work queued, every call was answered after its
caller had gone, and was sent again. Reads queued in the same way, on the disks that a refill copies from.

**Fix.** A bulky write or a read that has waited 500 ms for the disk is refused, and its caller tries again. With the rule for writes, that refill took 24 s and 2.7 GB.

**Cost.** On a disk that is so far behind, a call can be refused that would just have been in time.

**Test.** `diskstore.TestAFloodOfTablesGetsThrough`, for writes and for reads. Without the fix, none of the 200 calls that the disk has time for is of use.
