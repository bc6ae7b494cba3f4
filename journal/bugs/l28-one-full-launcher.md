# L28. A keeper sent workers away though a launcher had room

**Showed.** In the keeper's tests, 200 routes with suspect records started on two machines. One was full, and the other started 80 workers a second. The keeper asked workers to leave 278 times.

**Found by:** not recorded.

**Cause.** Two fixes together. With [O12](o12-paused-workers.md)'s window, crews wait for over five seconds at launchers that have room. For [O11](o11-no-room-for-all.md)'s fix, the refusals of any one launcher were a shortage.

**Fix.** The five seconds of a shortage [begin again](../../internal/keeper/room.go) whenever the window is full.

**Cost.** A true shortage is acted on only once the launches that were accepted have been heard from.

**Test.** `keeper.TestCrewsThatWaitOnlyForTheWindowKeepTheirWorkers`. Since [O15](o15-window-for-the-dead.md) a restart does not wait for the window, so it is `TestCrewsWhoseWorkersHangAndThatWaitForTheWindowKeepTheSuccessors` that fails without the rule.
