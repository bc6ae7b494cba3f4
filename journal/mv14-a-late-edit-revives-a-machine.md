# MV14. An edit that arrives late brings a drained machine back

**Found by** a model tester, on real processes. One machine was off while another was added to the file, and later drained. When the first started, the drained one ran a launcher and a gateway again.

**Cause.** The late machine sees the host as new to the file, and `Edits.On` spares a gone machine only if the file had it before.

**Not yet fixed.** `membership.TestAnEditThatArrivesLateUndoesNoDrain`, expected to fail.

**Test.** Only the machine itself, with an empty folder, should end its being gone.
