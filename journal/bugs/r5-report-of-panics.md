# R5. A report of many panics did not fit a letter

**Showed.** In a unit test, the report of 2,000 groups that had all panicked took 1,124,133 bytes, and a letter holds 1,048,576. By the code, it is
dropped and its worker is taken for dead.

**Found by** the first search of `52f117e`.

**Cause.** `Report.Abridge` shortened each node's `Trouble`, and not its `LastPanic`.

**Fix.** Both share the same room.

**Cost.** Beyond 24 KB of such sentences, `mayfly status` says "see its worker's log".

**Test.** `mail.TestAReportOfManyPanicsFitsALetter`.
