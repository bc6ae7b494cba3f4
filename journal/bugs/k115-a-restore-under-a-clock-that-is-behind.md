# K115. A restore under a clock that was behind gave indexes out again

**Found by** a model that read the manual, which said so.

**Cause.** A restored cluster's indexes leap by the clock, or past what its backup shows. The backup shows nothing of what ran after it.

**Fix, in part.** They now also leap past the time at which [the landmark](../decisions/landmark.md) of any seed was last saved. That covers a restore on the same machines, and costs nothing.

**No fix exists for the rest.** Take a backup, new machines, and clocks that read T. In one run that is the time, and this is the first restore, which must serve. Say that it begins at index I.
In the other it is a day later. The same backup was restored at T, with the same outcome, on machines that are gone. Every byte and every reading is the same, so the second restore can begin at I again.
A random start would make the same indexes unlikely, but they would go back half of the time, which is as bad for a lock's token. A note of each restore in the backup would be missing from any earlier copy of that, and a restore must work from one that it cannot write.

**Tests.** `e2e.TestARestoreIsDatedAfterTheLastClusterOnItsMachine`. `state.TestAClockThatIsBehindGivesNoIndexAgain` is expected to fail.

**A model tester's review** found that the argument holds for a second restore on new machines. Refusing a clock that is before the backup's date narrows it.

**That refusal.** `mayfly restore` refuses a clock that is over 10 s before the backup's date, which catches one that has been reset. A clock that is behind, and still after the backup, passes.
A backup that was dated by a clock far ahead looks the same, and must stay restorable, so `--misdated` takes the operator's word. The indexes then leap past that date, as before.
Whether the kernel calls its clock synchronized is not asked: one that a hypervisor keeps right says no, and one that follows a wrong server says yes.
Test: `e2e.TestARestoreIsRefusedByAClockThatIsBeforeItsBackup`.
