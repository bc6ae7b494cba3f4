# TM1. A wiped machine that had run in a trial joined the original, and every disk was condemned

**Found by** a model tester, on real processes. Five stopped folders were copied, run as a trial, and deleted. One of those machines then joined the original with an empty folder at the same path. All five disks were found behind, and stayed so.

**Cause.** A [landmark](../decisions/landmark.md) goes by path and cluster ID, which a hand-made copy shares, and it outlives its folder. The empty folder took the trial's runs as heard at first hand, and such a witness is never outvoted.

**Fix.** Before a folder's card first names a cluster, the landmark's note of what was heard at first hand is removed. Its counts stay, so the machine still objects to a disk that has plainly gone back.

**Cost.** A machine that has lost its folder is now like one that has restarted with no landmark: if the others went back to snapshots of stopped shards and it comes late, it only logs what it knew ([N1](n1-all-who-knew-went-back.md)). A trial's folder that is kept, with its landmark, is not helped.

**Test.** `progress.TestANewFolderKnowsNothingAtFirstHand`.
