# TC8. After an accepted loss, new writes were answered as the version before `mayfly upgrade`

**Found by** a model tester, on real processes. Up to 64 payments were decided as version 1.

**Cause.** A successor had its predecessor's version. A keeper ordered the upgrade once it was live, and raced the gateways.

**Fix.** When its log is chosen, a successor gets the version that the catalog has. A leader logs its group's version before any command, as it does a machine's least. The inherited entries replay under the versions that they carry.

**Cost.** A new command of the catalog, and one comparison for each command that is applied.

**Test.** `TestASuccessorIsRaisedBeforeItsFirstCommand`, with a guard, and `TestASuccessorIsGivenBackAnUpgradeThatWasLost`.
