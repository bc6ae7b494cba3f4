# U6. A library client never got an answer after `nodes-per-worker` was changed

**Showed.** A client that outlasted a plain stop of the cluster timed out on every read after one in which the setting went from 1 to 4.

**Found by** the first search of `52f117e`.

**Cause.** The client learns the new instance's name from the shards, and nothing else. It kept its old card's number, which decides every crew's mailboxes.

**Fix.** An instance has only one such number, so its name now ends with it, as in `qk3…-4`. The client takes it from there.

That has since gone: [the catalog stores each crew](../decisions/crews.md).

**Cost.** A few bytes more in each subject. Older programs take the name as it comes, and a client that meets an older name keeps to its card.

**Test.** `e2e.TestALibraryClientFollowsAChangeOfNodesPerWorker`. By hand, five machines under load went from 52f117e to this program one by one, were restarted together, went back one by one,
and were restarted with both programs. A library client of each program was answered after every step, and no hold was lost.
