# SM6. A deleted source's path stayed taken after its last fork had expired

**Found by** a model tester, on real processes. `PUT` got 409 for 100 s.

**Cause.** A read prompted a sweep, and a creation did not.

**Fix.** There are now [sweeps that need no caller](op2-nobody-swept-an-idle-group.md). A creation that meets a deleted source also releases lapsed claims itself, and tries again.

**Cost.** Eight reads for each such `PUT`.

**Tests.** `TestAPathIsFreeAsSoonAsItsLastForkHasExpired`.
