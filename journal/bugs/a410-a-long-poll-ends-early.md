# A410. A long poll could end early

**Showed.** [The independent checker](../measurements/independent-check.md) saw two polls of 10 s end with an empty page after 9.85 and 9.93 s. On starved cores, two polls of 2 s ended 23 ms and [0.3 s](../measurements/attack-sleep.md#what-was-late) early. None missed a write.

**Causes.** There were two.

- A poll that is not known to be at the log's end first reads the history. It then waits as a `Tail`, and the courier ended that at its own deadline of 9.5 s.
- A wait counted from the start of the courier's turn. But a turn also takes the calls that come while it runs, so a wait was short by as long as its turn had been held up.

**Fix.** The deadline now bounds only a `Follow` that no leader has answered. The [client](../../internal/groupclient/client.go) adds the turn's age to each wait that it takes, which costs a poll one reading of the clock.
The gateway could instead have waited again for what was left. That needs a loop in each of its two paths, and was not built.

**Tests.** `courier.TestATailWaitsAsLongAsALongPollMay`, and `TestAWaitDoesNotCountFromBeforeItsCall`, in which a wait of 50 ms took 0.15 before the fix.
The second cause fits the polls of 2 s, but those runs did not record their turns.
