# VA1. A backup to a URL reported success, and wrote a local folder

**Found by** a model tester, trying the product as a new user. `mayfly backup --data D s3://my-bucket/mayfly` said "Backed up and checked", and had made a folder named `s3:`. That backup dies with the machine.

**Cause.** To the system, a URL is a relative path.

**Fix.** Every flag whose help calls its value a folder, a file or a program refuses one whose first part ends in a colon. So do such arguments, and the cluster file's settings. That covers `s3://…`, `file:/…` and scp's `host:/…`.
The check goes by the help, so a new command gets it unasked.

**Weighed.** To refuse any colon would refuse `monday-10:30`. So `host:backups` still passes for a local name.

**Tests.** `main.TestNoCommandTakesAURLForAPath` and `main.TestAPathMayHaveAColon`.
