# L20. With O8's first fix, a full launcher killed paused workers

**Showed.** 475 workers on two cores were stopped with SIGSTOP for 20 s, and 328 of them were killed. [The API](../../docs/reference/booking-api.md) promises that one stays until it wakes, or until `--lifetime`.

**Found by:** not recorded.

**Cause.** [O8](o8-paused-workers-fill-the-launcher.md)'s fix killed a stopped worker for each invocation at a full launcher, even one that it then refused for another reason.

**Fix.** A launcher overlooks stopped workers, up to as many as its capacity, and kills none. In the same case all 475 lived, and all 94 routes wrote during the pause.
After it they wrote within 2.2 s, where they had taken 1.5 s, and by then the woken workers had left (one run each, on a busy machine).
Nor is a worker that is paused before it has read its payload taken for one that [hangs](c17-a-slow-program.md).

**Cost.** While workers are paused, a machine may hold twice as many processes, with their memory. If more than a launcher's capacity are paused at once, the rest do keep successors out.

**Test.** `launcher.TestPausedWorkersMakeRoomForTheirSuccessors` and `TestAWorkerThatIsPausedAtItsStartIsNotTakenForHung`.
