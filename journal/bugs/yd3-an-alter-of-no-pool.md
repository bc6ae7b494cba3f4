# YD3. An `alter` that named no pool succeeded

**Found by** a model tester, on real processes. `PATCH {"pools":{}}` got 200 and changed nothing, though the manual makes an `alter` that names nothing a 400. A caller might mean by it, or by `{"pools":{"cabins":null}}`, that pools be removed.

**Fix.** The gateway refuses both, and says how to close a pool. The ledger is as it was, so no logged command changes its result.

**Test.** Two more cases in `api.TestBadRequestsChangeNothing`.
