# K155. The workers' sandbox holds a deleted file that had grown

**Found by** a model, as what was left of [TH1](th1-the-sandbox-held-deleted-files.md).

**Cause.** A rule holds its file for as long as any thread has the rule. A launcher's threads renewed theirs only to start a worker.

**Fix, in part.** Idle threads now renew them every 10 s.

**Left.** A running worker keeps its rules, since Landlock takes none back. A small file may be one that the worker needs, such as `/etc/hosts`, or a log that will grow, and nothing tells them apart when the rule is made.
To hide them all would break programs that read such a file. To end the workers whenever one is deleted would stop routes for a rotated log. Neither was built.

**Cost.** A few calls of `stat` every 10 s.

**Tests.** `launcher.TestAnIdleLauncherLetsGoOfADeletedFile`. `sandbox.TestAVeilHoldsNoFileThatMayGrow` is expected to fail.
