# C7. Workers that were never heard piled up

**Showed.** Behind a firewall, 10 slots had 410 worker processes after a minute. With a program that hangs at its start, 30 slots had 1,202.

**Found by** the first search of `52f117e`.

**Cause.** The keeper launches another every second or two. Nothing fences a worker that has claimed nothing, so each stayed for its lifetime.

**Fix.** A worker leaves if it has reached no mailbox server in 10 s. The launcher kills one that has not read its payload by then, which it sees from the offset of the file that they share. And launchers have a
[capacity](o3-too-many-workers.md). Behind the firewall the count now stays at 75 to 82.

**Cost.** At first a program that took over 10 s to call the library never started, which was [C17](c17-a-slow-program.md). One that hangs after that call is bounded only by the capacity, and holds its place until its lifetime ends.

**Test.** `process.TestAWorkerThatNeverReachesTheMailLeaves`, `launcher.TestWorkersWhoseProgramHangsAtItsStartDoNotPileUp`.
