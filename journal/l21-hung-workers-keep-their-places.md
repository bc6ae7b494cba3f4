# L21. Workers whose program hung at its start keep others out until their lifetimes end

**Showed.** Five routes ran with `--max-workers 30` and `--lifetime 80s`. Their workers were killed, and for 30 s the program hung at its start. Once it no longer did, `up` was ready after 51 s.
It took 2 s with room for more workers, and 2 s before C17's fix (one run each).

**Cause.** [C17](c17-a-slow-program.md)'s fix spares the oldest worker of each slot that has yet to start, and it counts towards the launcher's capacity. That leaves too little room for the routes.
By the same rule, if the program is always slow and the oldest of a slot hangs, each later one on that machine is killed. We have not run that.

**Fix.** **None: it is open.** A program that hangs looks the same as one that is slow, so to kill these at a full launcher would bring C17 back. If they did not count,
a slow program could come to run on twice the workers that [a machine can carry](o3-too-many-workers.md). We have tried neither.

**Cost.** None.

**Test.** `launcher.TestAWorkerThatHungAtItsStartMakesRoom`, which is expected to fail.
