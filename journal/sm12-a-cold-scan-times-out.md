# SM12. A scan within the limits timed out after a change of leader

**Found by** a model tester, on real processes. A query counted 250,000 small keys in 0.1 to 0.3 s. After the leader's worker was killed, it got three 504s, and an answer after 33 s. The group went through four terms meanwhile, which was not traced.

**Cause.** [A miss in a scan](../internal/node/lsm/txn.go) fetches eight blocks, and the machine is then run from its start. So the work grows with the square of the scan.

**Not yet fixed.** [Limitations](../docs/limitations.md) has the remedy.

**Test.** `rsm.TestAColdScanIsNotBegunAgainAndAgain` is expected to fail. It counts the rows that the machine is given, and not the time.
