# O12. A machine that is nearly full of workers can stay down after they have all been paused

**Showed.** With 705 workers on three cores, all stopped for 5 s under load, every route missed the 5 s in five runs of five. Three runs were still down when they ended, 25 s after the pause, and the others took 9 and 13 s.
At `52f117e` three runs of three stayed down. With 505 workers the worst was 4.3 s.

**Cause.** Not traced. This is what is left of [the collapse](o1-collapse.md). The keeper launches successors during the pause, so 1,100 to 1,260 processes then share the cores.
In the run that we looked at, the launcher did not answer, and 53 new workers left because they had reached no mailbox server.

**Fix.** **None: it is open,** and none has been tried. A launcher that starts fewer successors while so many workers are paused is the first thing to try.

**Cost.** None.

**Test.** `sim.TestABusyMachineComesBackInTimeFromAPauseOfItsWorkers`, which is expected to fail. It shows a miss of the 5 s, with less room than the real runs had. The simulator does not stay down.
