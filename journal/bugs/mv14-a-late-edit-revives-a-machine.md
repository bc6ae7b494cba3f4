# MV14. An edit that arrives late brings a drained machine back

**Found by** a model tester, on real processes. One machine was off while another was added to the file, and later drained. When the first started, the drained one ran a launcher and a gateway again.

**Cause.** The late machine sees the host as new to the file, and `Edits.On` spares a gone machine only if the file had it before.

**Fix.** No edit brings back a machine that is gone. Only the machine itself does, with an empty folder, as the manual says.

**Cost.** A machine without shards that is taken out of the file and later put back needs an empty data folder.

**Test.** `membership.TestAnEditThatArrivesLateUndoesNoDrain`.
