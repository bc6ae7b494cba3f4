# TA1. A late creation undid a deletion

**Found by** a model tester, on real processes. The letters of a first try arrived after its retry and a deletion.

**Cause.** Each try is a command of its own, and named only a name.

**Fix.** See [XC7](xc7-a-late-call-on-a-route.md).

**Cost.** As there.

**Tests.** `TestALateCreationDoesNotBringBackADeletedRoute`.
