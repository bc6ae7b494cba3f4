# Z56. At its first restart, a trial joined a seed that had been left out

**Showed.** Four seeds ran a trial on PostgreSQL, and the fifth ran in its old folder. When the four were restarted they joined the fifth, and so did the original's gateway machine.
A confirmed hold was lost, and the original waited for `accept-loss`.

**Found by** an independent tester, on real processes.

**Cause.** The fix of [Z35](z35-a-machine-that-was-left-out.md) let any machine follow an instance with a date of restore and no lineage, as an older program draws. The fifth seed had [learned the date](z57-a-trials-date-went-home.md), and could draw alone.

**Fix.** That exception is gone, and so is the one by which running seeds settled on an instance of any lineage. To draw takes [a majority](z55-a-restore-split-in-two.md).

**Cost.** After a restore by this version on an outside store, an older program must not be the one to start the stopped cluster: it looks like a seed that was left out. The others wait until it is stopped, and it then needs a new data folder ([Z58](z58-an-older-program-starts-a-restore.md)).
It can still join a cluster that runs. Restored machines still join the original if most of its seeds run at the addresses in their file: they look like machines that were restored late ([Z71](z71-most-seeds-were-left-running.md)). New folders can make up that majority ([Z59](z59-new-folders-backed-the-original.md)).

**Test.** `instance.TestWhichLineageIsJoined` and `TestEveryOrderOfRestoresAndStarts`.
