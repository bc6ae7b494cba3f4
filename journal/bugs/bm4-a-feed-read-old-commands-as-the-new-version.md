# BM4. After an upgrade, a consumer got values that never were

**Found by** a model tester.

**Showed.** A price that version 1 had stored as 500 cents was sent as 5 cents.

**Cause.** `Changes` was given its command's index and time, but the group's present version.

**Fix.** A snapshot's manifest lists the last index of each earlier version. No position is reset, since the ledger is raised by itself in most releases.

**Cost.** A new part of the manifest. Upgrades under 0.4.0 or before were not noted, so their earlier commands count as of the version that 0.5.0 finds.

**Test.** `rsm.TestAFeedReadsEachCommandAsTheVersionThatRanIt`.
