# WH1. A copy that was restored in place sold beside its original

**Found by** [a model tester](../measurements/closing-reading-of-testers-fixes.md).

**Showed.** A single machine's folder was copied, and the original ran on. The copy went through `restore --in-place` and `up` on the same host, under another `XDG_STATE_HOME`. Both clusters granted a hold on the same seat.

**Cause.** [WE3](we1-a-restore-missed-its-kin.md)'s fix passed on the place of the origin's landmark only through a backup.

**Fix.** A restore in place takes it from the folder's card. A card of 0.3.0 has none.

**Test.** `e2e.TestACopyThatIsRestoredInPlaceNoticesItsOriginal`.

**What was left** has since been closed with [K201](k201-init-missed-the-old-cluster.md). The first two each gave one seat to two customers on real processes.

| case | why it is missed | what might close it |
|---|---|---|
| A restore runs from a shell, and a second of the same backup starts as a service. | The first one's landmark is neither in the second's place nor in the origin's. | The first could leave a landmark in the origin's place too, which means writing at a path that a backup names. |
| An earlier release restored A as B, and this one restored B as C. A's backup is then restored beside C. | B began a new family, and its backup does not name A. | A backup could name its cluster's origin. Those that have been taken do not. |
| Copies of a cluster's folders are restored in place on other machines. This was only read. | A restore in place asks no old machine. | It could ask those in its card, but would then need `--replace` whenever one is lost. |
