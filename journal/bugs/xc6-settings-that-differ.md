# XC6. A joined machine's keeper trimmed logs by a retention that had been raised

**Found by** a model tester, on real processes. `log-retention` went from 5 s to an hour, and all machines restarted. One had joined by a machine that had left since, and kept the old value. On 5 routes of 12, entries were gone after 25 s.

**Cause.** Each machine went by its own flags, though four of them act on every route: `log-retention`, `trust-disks-after`, `idle-after` and `move-after`.

**Fix.** Their home is now the catalog's list of machines, which every machine already follows and keeps on its disk. It fetches a newer list before it starts any server. So the settings are known while the catalog is down, which `trust-disks-after` needs.

| whose value counts | why not |
|---|---|
| the machine that started last | That is the bug, for the whole cluster. |
| the safest that any machine has | One forgotten machine keeps customers' details for ever, and a new seed ends all sleep (MV15). |
| one that a new command sets | Every documented way to change a setting would stop working. |
| **the last that an operator changed** | Chosen. Edits of the cluster file's machines already work so. |

A machine compares its values only with those of its own last start. A change ranks above all that the machine had heard of, and the list keeps the highest rank. A tie goes to the value that does less, so an edit that reaches a machine late undoes no later one in a harmful way.
Values from a first start rank lowest: inherited, then defaulted, then given. So an upgraded cluster takes its file's values by itself, whichever seed speaks first.

**Cost.** A change restarts every keeper once, at about the same time, while workers serve on. Running workers keep their retention until they are replaced, as before. `machines.json` has new members.

**Tests.** `TestAMachineThatIsOutOfDateTrimsNoLogAndTrustsNoDisk`, `TestAChangeOnAnyOneMachineIsTheClusters`, `TestSettingsThatOneMachineChangesAreTheClusters`.

The ranks [have since been replaced](../decisions/settings-without-ranks.md).
