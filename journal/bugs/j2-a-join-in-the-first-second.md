# J2. A machine that joined in a cluster's first second panicked

**Showed.** In CI, an end-to-end test joined a machine as soon as a cluster with no routes was ready. `up` ended with `assignment to entry in nil map`.

**Cause.** The catalog had yet to list the machines, so the contact's list named no cluster. The newcomer kept its own empty one, and added itself to that.

**Fix.** A machine with no list waits for the catalog's, and says so if that takes too long.

**Test.** `cluster.TestAJoinWaitsForANewClustersList`.
