# F6. `make test` failed on two cores

**Showed.** On two cores of a busy machine `e2e` ran out of Go's ten minutes, with no test stuck, and
`TestARouteGetsThroughABurstThatDynamoDBThrottles` missed its minute.

**Found by** the first search of `52f117e`.

**Cause.** The limit was one for a large machine. The emulator's front runs in the test's process, under the race detector. It parsed every value
as JSON at each step, and fetched a whole range for every query with a limit. Once it was starved, [the store made that worse](s10-a-starved-store.md).

**Fix.** Below 16 cores a package has an hour. Each test's own limits stay. The front asks for no more than a query needs, and keeps long
values itself, so that the emulator sees only a ticket for each.

| that test, one run each | two idle cores | one core |
|---|---|---|
| before | 20 s | failed |
| with shorter queries | 18 s | failed |
| and tickets | not run | failed |
| and the limiter of S10 | 18 s | failed |

On two idle cores it passed before too. On two that it shared with a busy loop it failed before, and now took 31 s (one run each). One core is still too few.

**Cost.** None.

**Test.** That test, unchanged, under `taskset`.
