# TE5. A clock that was two hours ahead removed the last hour's backups

**Found by** a model tester, on real processes. Three backups that were 5 s old went, with the only copy of a booking.

**Cause.** TC3's fix had one least length of a lapse, two days, for all three tiers.

**Fix.** Each tier has its own: an hour for the backups of the last hour, and two for the hourly ones.

**Cost.** After an outage a series thins out later, though within `--keep`. A leap of under an hour still counts as time.

**Tests.** `TestALeapOfSomeHoursThinsNothingOut`.
