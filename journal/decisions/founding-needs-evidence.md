# A restore's founding needs evidence that the old cluster has stopped

**Problem.** A founding asked the backup's machines, and went on unless one said that it ran the old cluster, or was silent. [Each fix](../bugs/we1-a-restore-missed-its-kin.md) added a case, and model testers found [four more](../bugs/k201-init-missed-the-old-cluster.md) that each sold a seat twice with no flag.
All had one form: an answer that shows only that the old cluster is not *here* and *now* was taken to show that it had stopped.

| option | outcome |
|---|---|
| Mend the four cases | It leaves their neighbours: drained machines that are stopped, a new `base-port`, a firewall that refuses, five hosts whose `up` is about to start. Each looks like a refused connection. |
| Demand `--replace` at every restore | It is the simplest. But the word is then given by habit, also where the machines can show the truth, and every script that follows the manual breaks. |
| Let `--replace` store a refusal on each old machine that answers | A slip in a trial would stop the original for good, and machines that answer are refused anyway. Not built. |
| **Go on unasked only in the place of every old machine** | Chosen. |

**The rule.** Every machine that the old cluster is known to have had must be one of the new cluster's. Each must answer that its landmark has the old cluster's list of machines, and that nothing runs where that did. All with shards on those lists are old machines too.
For a single old machine, a landmark on one of the new hosts must show it, on a volume that is still mounted, with nothing running there. Anything less needs the operator's word.
Machines are still asked, but only so that they can refuse: one that has the old cluster, awaits another restore of it, or names seeds that do, outweighs the word.

**Cost.** The manual's steps on the same machines need no flag. A restore on other machines needs `--replace`, and so does one with a machine that is down, or has no landmark of the old cluster. `init` now asks its own machines with shards too, and so takes 4 s longer if one of them is silent.

**A wrong guess.** At first every machine named the seeds of its list. A restored machine's list is only its file's, so the new cluster's own seeds then counted as old machines, and a single machine's backup could not be restored on several.

**Another.** At first an equal `host:port` was the evidence, "since the new `up` holds the port". [It holds it only in its own network](../bugs/cf1-a-name-passed-for-an-old-machine.md).
A machine of several need not have its old volume mounted, as a single one must: the chart's restore deletes the volumes, and a lost one is the usual reason to restore.

[K106](../bugs/k106-old-seeds-sold-during-a-restore.md) has what is left, with its proof.
