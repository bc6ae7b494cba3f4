# RE6. Backups fail beside a dead machine while routes are being created

**Found by** a model tester, on real processes. It is [OP8](op8-no-backup-beside-a-dead-machine.md), which has the cause, the fix and the test.
