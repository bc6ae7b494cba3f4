# TC4. A series of partial backups kept no hourly or daily one

**Found by** a model tester, on real processes. One route had lost its records, and the series went on with `--partial`. After five hours, no backup had a booking that a healthy route had held for three.

**Cause.** Only a whole backup could be the one of its hour or day.

**Fix.** The first of each stays, and if that is partial, the first whole one too.

**Cost.** At most one more backup for each hour and day.

**Tests.** `TestASeriesOfPartialBackupsThinsOutAsAnyOther`.
