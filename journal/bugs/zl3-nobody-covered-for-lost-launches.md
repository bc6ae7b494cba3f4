# ZL3. Nobody covered for a keeper whose launches were lost, if its listings were answered

**Found by** a model tester, with real keepers on simulated time. It is older than the order of places.

**Showed.** One keeper of three lost its launches to one of two launchers, as behind a wrong MTU, and the other launcher was full. Four of thirty routes were still down after 30 s.

**Cause.** Each listing cleared the launcher, so the keeper named it as out of reach in only one announcement of five. Another keeper covers only if it has just reached a launcher that is still named.

**Fix.** A launcher is [out of reach](../../internal/keeper/cover.go) while launches to it keep timing out, whatever its listings say.

**Test.** `keeper.TestAKeeperWhoseLaunchesAreLostIsCoveredFor`.
