# N2. A lone machine whose data folder is missing founds an empty ledger

**Showed.** Its volume is not mounted, and `up` founds a new cluster, which sells every seat again. Five seeds do the same if someone runs `mayfly init` on them while no other machine is up.

**Found by** the first search of `52f117e`.

**Cause.** Every byte that the program can see is as on the first day, when it must found one.

**Fix.** None, while a lone machine's first start needs no second command: and with that command, an operator can make the same mistake. `up` says when it founds a cluster.
With `--cluster-id` it never does, so give that from the second start on.

A second reader checked this. It rests on two things that we keep by choice: `up` founds a lone machine's cluster unasked, and leaves no mark outside its data folder.

**Test.** `e2e.TestALoneMachinesWholeFolderIsMissing`, which was expected to fail.

**Closed.** A lone machine now founds a cluster only after `mayfly init --data`, or a restore, and `up` refuses a folder that is missing or empty. A mistaken `init` remains possible. Test: `e2e.TestALoneMachinesWholeFolderIsMissing`. See [A restore makes a new cluster](../decisions/new-cluster.md).
