# O8. Paused workers filled the launcher, and kept their successors out

**Showed.** 705 workers on three cores were stopped with SIGSTOP for 20 s. The launcher started 232 successors and was full. 84 routes of 140 stayed down until the pause ended, and the last for 9.9 s more.

**Found by:** not recorded.

**Cause.** [O3](o3-too-many-workers.md)'s capacity counts every process, and a stopped one cannot leave.

**Fix.** Stopped workers do not count. At first a full launcher killed them, which was [L20](l20-paused-workers-killed.md).

**Cost.** A full launcher asks the kernel about each of its workers before it refuses. A worker that hangs without being stopped still holds its place.

**Test.** `launcher.TestPausedWorkersMakeRoomForTheirSuccessors`.
