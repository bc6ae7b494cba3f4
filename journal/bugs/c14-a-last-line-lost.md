# C14. The line that says why a process ends could be lost

**Showed.** In a test of C11's writer, a line that was written while another was on its way was not waited for, although the reader took only a millisecond. A process that exits next loses it.

**Found by:** not recorded.

**Cause.** The writer took any line that was under way for a sign that its reader was behind.

**Fix.** Every line is waited for, until the reader has been behind for 200 ms. The line before an exit is given two seconds more, since a starved machine can be that late.

**Cost.** While the log is not read, a process that fails ends two seconds later.

**Test.** `logs.TestALineIsWaitedForBesideAnother`.
