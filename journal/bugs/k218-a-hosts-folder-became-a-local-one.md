# K218. `mayfly backup host:backups` wrote a local folder

**Found by** a model tester, after [VA1](va1-a-url-taken-for-a-path.md).

**Showed.** The command reported success, and the backup would have died with the machine.

**Cause.** Only a colon before a slash was refused, so as to allow `monday-10:30`.

**Fix.** Any colon in a path's first part is refused, but for those of a time of day.

**Cost.** A local name such as `monday:full` needs `./` before it.

**Tests.** `main.TestNoCommandTakesAURLForAPath` and `TestAPathMayHaveAColon`.
