# P1. The runbook called a disk refilled when nothing was refilling it

**Showed.** A script replaced disks in turn by the runbook, while the launchers or the mail were down. It let three old disks go, and a saved hold with them.

**Found by** the first search of `52f117e`.

**Cause.** The runbook waited for no node to be `recovering`. None is while it has no worker, or while there is no news of it.

**Fix.** Its command also counts nodes that are absent or troubled, routes that are down, and keepers that do not answer.

**Cost.** Any such trouble, on any route, now holds up the next disk.

**Test.** `admin.TestTheRunbookCallsADiskRefilledOnlyWhenEveryNodeIsWell`, which runs the runbook's own command.
