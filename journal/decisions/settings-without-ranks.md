# The cluster's settings, without ranks

Each machine used to rank its own changes, from its copy of the list and a memory of its last start. That had five bugs: TE1, TE2, TI1, TI2 and TI4.
By reading, an old `log-retention` could still come back and trim logs, by an old edit that came late, or by the removal of a flag that hid an old file.

| design | why not |
|---|---|
| only a command changes a value | Every documented way to change one would stop working. |
| a change counts if the revision is still the one that the machine saw | An old edit that comes late sees the present revision. |
| a change counts if the cluster has the value that it starts from | After 1 h, 5 s and 1 h again, a late copy of the first edit passes. |
| the safest value that any machine has | A drain or a removed flag would shorten the retention, and a new seed would end all sleep. |
| **the catalog notes each machine's value, and judges each change by all of them** | Chosen. |

One machine cannot tell an old edit from a new one, so none shortens the retention alone. Most must have changed to the value since the cluster took its present one, and no live one may have a longer.
For the other three, flags overrule files, and a file's edit counts if it starts from the cluster's value, or once most have made it. So `trust-disks-after` can still be given while the catalog is down.
As at `6a125c19`, only machines with a keeper and seeds have a say, so a thousand others write nothing. A machine keeps no history, and no longer watches its file for settings.

**Cost.** A shorter retention counts at the end of a rolling restart. A longer one that a single machine gave stays until most are given the shorter anew.
A late edit of one of the other three still counts if the cluster has meanwhile gone back to the value that it starts from. That ends when the machine is restarted with the present file.

**Tests.** `TestTheRetentionShortensOnlyWhenTheMachinesChangeToIt` and `TestFlagsOverruleFilesForAsLongAsTheyStand`.
The first replaces `TestAnEditThatARunningMachineHasSeenCountsAtItsNextStart`, which demanded that one machine's edit shorten the retention against another's flag.
