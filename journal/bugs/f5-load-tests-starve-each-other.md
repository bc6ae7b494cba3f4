# F5. The packages that load real processes starved each other

**Showed.** With `e2e` beside it on three cores, 6 of 24 parts of `chaos.TestPromisesHoldOnRealProcesses` failed, because the generator fell behind.
Alone, all passed. No answer was wrong.

**Found by** the first search of `52f117e`.

**Cause.** From 16 cores up, `make test` ran `e2e`, `bench` and `chaos` at once.

**Fix.** Those three always take turns. No test has changed.

**Cost.** `make test` takes longer on a large machine.

**Test.** None of its own: `make -n test` shows `-p 1`.
