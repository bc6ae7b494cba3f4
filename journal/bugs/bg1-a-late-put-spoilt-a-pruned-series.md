# BG1. One upload that landed late left a series with no backup that restores

**Found by** a model tester, with a proxy that held back a PUT's first try.

**Showed.** The SDK's second try stored a dump. A pruning replaced that with its merge, and erased its base. The first try then landed, and brought back a dump that rests on nothing.

**Cause.** The PUT had no condition. For the same reason, a late try could replace a pruning's second merge of a shard with its first, or spoil a plain backup that was taken again at one URL.

**Fix.** Every file is created with `If-None-Match: *`, and compared after a refusal. Each merge has a name of its own. A file whose name may be used again is deleted with `If-Match`.
A pruning reads a dump back after the bucket has copied it into place, and only then withdraws anything. See [the decision](../decisions/late-and-empty-answers.md).

**Cost.** A pruning reads each merged dump once more. On a server that ignores a DELETE's condition, a late one can still hit a plain backup that was taken again.

**Tests.** `backup.TestNoWriteThatLandsLateSpoilsASeries`, `TestAFailedBackupsLateRequestsSpareTheNextInItsPlace` and `TestACopyThatGoesWrongKeepsTheEarlierBackups`.
