# TS9. Two leaps of the clock in a row emptied a series of backups

**Found by** a model tester, who started `backup --every` with a clock five days ahead, and then ten.

**Cause.** [TC3's fix](tc3-pruning-after-a-lapse.md) compared a gap with its two neighbours, so each leap passed for the series' usual pace.

**Fix.** A gap is compared with the median of the three on each side. Three like leaps in a row, with one backup after each, can still count. They leave the same series as a change to rare backups, whose old ones must go after `--keep`.

**Cost.** After such a change, the old backups stay for one more interval.

**Test.** `backup.TestTwoLeapsInARowDoNotEmptyASeries`.
