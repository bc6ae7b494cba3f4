# OP12. A backup that began just after `mayfly upgrade` restored half of the upgrade

**Found by** a model tester, on real processes. Old routes answered as version 2, and new ones as version 1.

**Cause, fix, cost and test.** As for [K113](k113-a-backup-lacked-a-new-route.md): the shards' copies had yet to hear of the version.
