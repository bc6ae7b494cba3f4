# XE7. A retired scope's timers and expiring answers stayed in the records

**Found by** a model tester, on real processes. A scope set a timer a year ahead, answered a command whose ID expires in 30 days, and was retired. A later backup had lost its key and value, but had the timer's name and the whole answer.

**Cause.** [A retirement](../internal/node/rsm/tx.go) gives up the scope's own families of keys. The queue of timers and the receipts that expire are in families of the whole group.

**Not yet fixed.** [Limitations](../docs/limitations.md) has the remedy.

**Test.** `rsm.TestARetiredScopeLeavesNoTimerOrAnswer` is expected to fail.
