# TK1. A DynamoDB backup lost a quiet route's last sales, however old they were

**Found by** a model tester, on real processes and the emulator, while tracing a failure of [XF10](xf10-a-restored-table-with-skew.md)'s script. The copy's heads were from a moment after its rows. Sales from 20 s before were gone, and their seats sold again.

**Cause.** A partition's last 4 KB stayed in its head alone until more writes came. If those came between the copy of the rows and that of the head, the old writes were in neither.

**Fix.** A writer copies to their rows the changes that have been in the head alone for a second. A backup can then lack only what was written within two seconds of its own start.
Copying before each answer would close that too, but doubles every write's time, and DynamoDB promises less of its backups anyway.

**Cost.** At most one more transaction a second for a record that is written to slowly, and none for a busy or an idle one. If a writer dies within those two seconds, its successor's first write makes up for it.

**Test.** `dynamo.TestTheLastWritesOfAQuietPartitionReachTheirRows`.
