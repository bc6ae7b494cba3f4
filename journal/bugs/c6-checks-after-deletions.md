# C6. `/readyz` and `/healthz` failed for good once many of `--routes` were deleted

**Showed.** With 150 of 200 routes deleted, the other 50 served, and both checks said that the list of routes cannot be read.

**Found by** the first search of `52f117e`.

**Cause.** The check looked up each name of `--routes`. Each deleted one read the catalog again, in turn, and the check has 2 s.

**Fix.** It reads the catalog once, and looks for the names in that.

**Cost.** None.

**Test.** `admin.TestDeletedRoutesDoNotFailTheChecks`.
