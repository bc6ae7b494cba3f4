# Undoing an accepted loss

**Problem.** With `cb00b65`: unmount all of a route's volumes under a running cluster, let its workers die, accept the loss, and mount them again one at a time. Each real
record counted as behind, and was refilled from the emptied route. The cluster was healthy throughout, and the first sale was on no disk. A route now goes on as a new group,
and [the catalog](catalog-only-advances.md) keeps the old one as its predecessor. This entry is about the operator's side of that.

## Who does the work

| option | |
|---|---|
| The admin port writes the records, as before. | It needed batches, a second inspection and retries, and workers still [outbid it](../bugs/y3-an-inspection-outlasts-its-minute.md). |
| It orders the succession, and returns. | Scripts that book after `accept-loss` would find the route stopped. Not built. |
| **It orders the succession, and waits.** | Chosen. It writes to no shard, so nothing is half done if it dies. A second call waits for what the first has ordered. |

A group that has ended serves nothing, even if its disks come back. So the port first checks that every shard of the route answers, and that the copy fits.
It no longer looks again before each order: disks that return meanwhile are read by the keeper, and the answer then names the log that was really taken.

## Going back

| option | |
|---|---|
| Go back by itself when the real disks return. | Both histories may have sold the seat. Only a person can say which customer keeps it. |
| Stop the route when they return. | One stray disk would stop a route that is well. |
| Merge the two logs. | The ledger would refuse some of what it had acknowledged. |
| **Say so, and offer one command.** | Chosen, and the only one built. |

`mayfly predecessors` says that the disks are back when they have a later log than the route began with. `mayfly status` only counts predecessors, since it is polled, and
reading them would add store calls to each poll.

The command names the predecessor's ID, since "the last one" would go forward again when repeated. That was not enough. A repeat would still end the group that the first
call made, with all that it had sold. So a revert does nothing if the route began with that very log, unless it has stopped since. And it refuses a predecessor of which
no disk has a log, which would only empty the route.

## What we got wrong

- **We first asked for the log call's `route_id` to change with the group.** Both clients take that to mean that the route was deleted, and the manual says so. It is now the first group's ID.
- **We expected real disks to serve at once in a cluster restored from them.** The empty folders that stood in for them had counted further, so they are behind. It takes one more `accept-loss`,
  which goes on from their logs.
- **The first run of `mayfly chaos` with an accepted loss never ended.** Its audit read the log in stretches of 20,000 indexes, and the index had leapt by some 10¹⁵. No earlier fault had made it leap.
- **The first form of the fault `mistaken-loss` reverted nothing,** since each route kept a whole record. It now goes for all of one route's shards first, and lets those that it must spare fall behind.

## What was run

On three cores of a shared VM, with `go test ./internal/verify/chaos -run TestPromisesHold/accepted`: four routes, 40 writes a second, and the keepers killed within a second of the order. Four
acceptances took 2.3 to 2.5 s, and the checker found every acknowledged write. The tests in `e2e/predecessors_test.go` and `e2e/succession_test.go` get the first sale back on disks,
PostgreSQL and an emulator of DynamoDB, and kill every process at four steps of a succession. No route in these was large, so the time of a big copy is not measured.

## What it costs

- A call that a gateway had already sent to the old group waits out its ten seconds, and is retried.
- If every disk that lists the routes is gone, nothing leads to the workers' memos. Before, `accept-loss` could rebuild the list from memory, and so recover them.
- The listing compares only the predecessor that the route last came from. For an earlier one it shows the log, and passes no judgment.
