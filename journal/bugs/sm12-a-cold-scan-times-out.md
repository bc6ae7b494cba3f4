# SM12. A scan within the limits timed out after a change of leader

**Found by** a model tester, on real processes. A query counted 250,000 small keys in 0.1 to 0.3 s. After the leader's worker was killed, it got three 504s, and an answer after 33 s. The group went through four terms meanwhile, which was not traced.

**Cause.** [A miss in a scan](../../internal/node/lsm/txn.go) fetches eight blocks, and the machine is then run from its start. So the work grows with the square of the scan.

**Fix.** After a miss, each [cursor](../../internal/node/lsm/cursor.go) that has passed 256 KiB asks for twice what it has passed, up to 8 MiB for the call. A replay of such a command now waits for all of that, where it ran again after each fetch.

**Cost.** A long scan that stops early may have fetched three times what it read.

**Test.** `rsm.TestAColdScanIsNotBegunAgainAndAgain`. It counts the rows that the machine is given, and not the time.
