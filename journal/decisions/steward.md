# The keeper's jobs on its loop

**Problem.** A keeper created records, finished successions, erased routes and saved the shards' copies on eight goroutines. The simulator had a stand-in for the first of those jobs, and ran none of the copies. Moving records was about to add six more jobs, and their races are the kind that only seeds find.

| option | |
|---|---|
| Rewrite each job as callbacks, like the other cores | Each is a chain of five to ten waits, and the catalog's client would have been written a second time for a loop. Not built |
| Keep the goroutines, and step them in turn with the simulator, as operators' clients are | That replays only while a job waits for one thing at a time and sets no timer. Every job here fans out over shards |
| **Coroutines on the loop** ([`task`](../../internal/loop/task)) | Go's `iter.Pull` resumes a function within a turn, and never beside another. The jobs kept their text, but for their locks, channels and atomics |

The same few calls also take an ordinary context. So gateways and the admin port share the catalog's client with the steward, and the tests that hold a keeper up at every call ran unchanged.
`TestCoresHaveNoWayOut` now covers the steward and all of `provision` but one file.

**What it costs.** Copies and checksums now take the keeper's turns, 2 MB at a time. A task that blocks in any other way would stop the keeper, and only that test stands in the way: it does not look inside the catalog's client.

**What it found.** The first 800 seeds in which real stewards healed a cluster showed two hangs. [Both are mended](healing.md#what-the-simulator-found).

**Left out.** No seed deletes a route, and seeds with successions still have a stand-in for the catalog. So those two jobs are started in the simulator, but get no work there. Their own tests stop them at every call.

**A slip.** Stopping a pool unwinds its tasks in any order, so a child can outlive its parent's `return`. One wrote to a named result that its parent had just set to nil.
