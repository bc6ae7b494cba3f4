# BF2. After a full restart, a series took no backup for over a minute

**Found by** a model tester, who restarted five machines beside `backup --every 2s`.

**Showed.** The cluster sold at once, and the next backup came 64 s later, with nothing printed.

**Cause.** A backup that had begun kept the old instance's name. Each of its calls under that name waited out its timeout, and it tried three times.

**Fix.** Until its dumps have begun, a backup watches the card, and fails once that names another instance. `--every` then begins again with the new card.

**Cost.** A single `mayfly backup` that meets a restart must be repeated, as before, but says so sooner.

**Test.** `backup.TestABackupGivesUpOnceTheClusterHasRestarted`.
