# One command says what is safe to stop or destroy

**Problem.** The runbook summed five metrics with `curl | awk`, and had the operator wait for 0. Beside a dead machine the sum never reaches 0: on five machines with eight routes it stayed at 17.
Whoever waited for `/readyz` instead stopped every route. A route serves while a restarted record is still suspect, so the next restart left two trusted records, and a rejoin then needs all five.
The sum also vouched for disks that nothing had read for a day ([Z24](../bugs/z24-damage-that-nothing-has-read.md)).

**Decision.** `mayfly safe-to stop|destroy` says yes only if every group that it touches, the catalog included, keeps a majority of trusted records elsewhere.
Those hold all that was saved, and are all that a rejoin needs. [The rule](../../internal/daemon/admin/safety.go) is one function of evidence that is gathered after the question.

| where the evidence could come from | why, or why not |
|---|---|
| the metrics | They are sums, and cannot say whose records are left. |
| the keepers' views | They lag. A worker's last report may be from before its shard restarted. They are used only to say no, as for a crashing worker. |
| the records themselves | Taken. A record's head says under which boot it rejoined, and the same read gives the present boot. It costs a read of each record for each question, and nothing otherwise. |

Only the last was built.

## The smaller choices

- **Silence is loss.** A shard that does not answer, or is full, counts for nothing. So a partial view can only turn a yes into a no. With no catalog, or no keeper, the answer is no.
- **A record that is catching up is waited for,** even beside a trusted majority. A bare majority would be safe, but a round of restarts would then run with nothing to spare.
  For the same reason a yes that does without some shard is checked again after 5 s. A machine that takes longer to boot looks dead, so the answer names its shards.
- **`destroy` has the other disks scrubbed first.** Restarting them, as the runbook said, did that too, but made each suspect, and may have read from the page cache. Marking every partition as unchecked would have
  shown all nodes as recovering. So a store counts the requests, and says when a scrub that began after the latest has ended. A scrub counts only under the boot that was asked.
- **The call waits for the scrub,** and hands out no ticket. A ticket could be used again the next day.
- **An outside store** has no scrub, so the records that would remain are read through their shards. A shard's disk is then its database or table, with every other shard in it.
- **A predecessor's record is never spared.** Its records may all differ, and nothing refills them, so a rule of majorities would let disk after disk go. The operator keeps the disk, or drops the predecessor.
- **A machine also runs servers.** The others must have a keeper, a mailbox server and a gateway that answer, and room for a majority of each crew's workers.
- **It is no lock.** Two operators can each get a yes for a different machine. A lock would need an owner, an expiry and a place to live while the catalog is down.

## What was run

- Five machines in network namespaces, one of them dead. The other four were restarted in turn, each after a yes. The command held back three of the four restarts, each after `/readyz` and `/healthz` had passed, and all eight routes then wrote.
  `e2e.TestMachinesRestartBesideADeadOneWhenThatIsSafe` does the same under bookings.
- With the scrub taken out, `e2e.TestTheLastGoodCopiesAreNotSafeToDestroy` gets a yes for the only two good copies of a table.
- `mayfly chaos` asks before it wipes, rolls back or damages a shard. Those three faults broke no promise, on five routes.
- Outside stores were tested on PostgreSQL, and not on DynamoDB. The time that a question takes with thousands of routes was not measured.

**A wrong guess.** At first any route that was being created gave a no. One that is created beside a dead shard waits for as long as that is dead, so nothing would ever have been safe.
