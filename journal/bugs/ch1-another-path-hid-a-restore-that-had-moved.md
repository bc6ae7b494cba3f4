# CH1. Another `--data` path hid a restore that had moved, and both sold

**Found by** a model tester, who attacked the fixes of CF1 to CF5. A was restored as B on its own machines, and B moved by join and drain. A's backup was then restored on the drained machines, under another path. It was founded with no flag, and both sold seat 1.

**Cause.** A's landmark counted as evidence at any path, but what its restores had left there was read only at the new folder's.

**Fix.** That is also read wherever the origin has run.

**Test.** The end of `daemon.TestALandmarkNamesTheLastSeedsOfItsCluster`.

**CH2 is open,** as a case of [K106](k106-old-seeds-sold-during-a-restore.md), with no test of its own. The drained machines go back to a snapshot, and `up` runs there once while they are cut off from the new ones. `memoWriter.write` then replaces the landmark's list with the older one, and a later restore there is founded. To keep the list's revision in the memo should mend it. That has not been tried.
