# U51. Writes that waited for the time did not count as backlog

**Showed.** By reading, and then in the simulator. A leader that heard no peer took 80 writes of 16 KB, and refused none.

**Found by** reading. The reader is not recorded.

**Cause.** [M10](m10-two-frozen-machines.md) put every call in a lobby before the leader's limits applied. The lobby's own was 8,192 calls of any size, or 256 MB a route where the backlog's is one. Each repeat of a call took a place too.

**Fix.** A call is counted, refused or known for a repeat first, and waits for the time afterwards. The lobby needs no limit or accounts of its own.

**Cost.** None.

**Test.** `sim.TestWritesThatWaitForTheTimeCountAsBacklog`.
