# K160. Short writes waited behind long ones

**Found by** a model tester, as a lead, and then staged on real processes. Beside 300 callers with commands of 120 KB, a short write on the same route took up to 7.4 s.

**Cause.** [CL6](cl6-a-burst-that-fits-is-refused.md)'s fix. A leader turns long writes away sooner, to keep room for short ones. But the courier then stopped the group's whole line of writes.

**Fix.** A group has [three lines of writes](../../internal/groupclient/gate.go): up to 2 KiB, up to 16 KiB, and longer. Each learns its own room, and has its own turns. The slowest of 113 short writes then took 0.16 s, and as many long ones were decided: 1,504, against 1,540.
To let short ones pass within one line would take a search of it at each turn.

**Cost.** About 150 bytes for each group that a courier calls. Writes of different lengths that wait together may pass each other, as any concurrent calls may.

**Test.** `courier.TestAShortWriteDoesNotWaitBehindLongOnes`.
