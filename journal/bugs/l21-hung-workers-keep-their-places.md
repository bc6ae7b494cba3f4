# L21. Workers whose program hung at its start kept others out until their lifetimes ended

**Showed.** Five routes ran with `--max-workers 30` and `--lifetime 80s`. Their workers were killed, and for 30 s the program hung at its start. Once it no longer did, `up` was ready after 51 s.
It took 2 s with room for more workers, and 2 s before C17's fix (one run each).

**Found by:** not recorded.

**Cause.** [C17](c17-a-slow-program.md)'s fix spares the oldest worker of each slot that has yet to start, and it counts towards the launcher's capacity. That left too little room for the routes.

**Fix.** A program that hangs looks the same as one that is slow, until a later worker overtakes it. So the launcher kills a spared worker once another, that began ten seconds after it, has read its payload.
So that there can be such another, a full launcher that has spared any starts one worker a second all the same. Those are never spared. The same cluster was then ready after 1.6 s.

**Cost.** With a program that takes 11 s to start, the same five routes are first ready after 43 to 63 s, against 41 to 46 s before (eight runs each). Such a launcher runs up to ten workers over its capacity. A program whose start varies by over ten seconds loses some of its slowest workers. A worker that hangs still has its first ten seconds,
so a launcher that is full of those makes room only when they are over.

**Test.** `launcher.TestAWorkerThatHungAtItsStartMakesRoom`, `TestAMendedProgramGetsEveryPlace`, `TestAFullLauncherTriesAHangingProgramWithFewWorkers`.
