# BK4. When the clocks went forward, a search put a sailing on the wrong day

**Found by** a model tester. In the Azores the skipped hour begins at midnight, so `--to 2030-03-31` meant 23:00 on the day before. In New York a departure at 02:30 was saved as 01:30.

**Cause.** `time.ParseInLocation` gives some instant for a local time that does not exist, or that comes twice.

**Fix.** A date is the first instant of its day. A time of day must be exactly one instant, and otherwise the error says what to type.

**Cost.** Those two hours a year need their zone. Times are still printed without one.

**Test.** `cli.TestALocalTimeIsOneInstantOrIsRefused`.
