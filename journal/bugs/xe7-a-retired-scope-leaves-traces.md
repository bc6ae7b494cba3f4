# XE7. A retired scope's timers and expiring answers stayed in the records

**Found by** a model tester, on real processes. A scope set a timer a year ahead, answered a command whose ID expires in 30 days, and was retired. A later backup had lost its key and value, but had the timer's name and the whole answer.

**Cause.** [A retirement](../../internal/node/rsm/tx.go) gives up the scope's own families of keys. The queue of timers and the receipts that expire are in families of the whole group.

**Fix.** Each row of those two families now has [an owner](../../internal/node/lsm/shared.go). A queued timer's key names it already, and a full receipt that expires now does. Once the history has given up a retirement, their tables are swept of the rows whose owners are retired. A leader no longer logs a firing for a retired scope, which would have stored the name again.

| other option | why not |
|---|---|
| Have `Retire` delete the rows | A deleted key still has the name, and so do the rows of timers that had fired or been stopped. |
| Keep only digests in the queue | Its keys are in the digests of old entries. |

**Cost.** A group that retires scopes rewrites those tables up to once in a retention. A manifest has one more number, and such a receipt a new form. What [earlier releases left](../../docs/operate/erase.md#what-stays) goes later. A sleeper may still be woken once for a dead timer.

**Tests.** `rsm.TestARetiredScopeLeavesNoTimerOrAnswer`, and `rsm.TestOnlyRetiredScopesLoseTheirTimersAndAnswers`, with a guard.
