# CF1, CF2, CF4 and CF5. A name passed for an old machine

**Found by** a model tester, who attacked [the rule for foundings](../decisions/founding-needs-evidence.md). Each time a restore was founded with no flag beside its running origin, and both sold one seat.

| bug | how it showed | cause |
|---|---|---|
| CF1 | A second site with the same host names restored a backup. | An equal `host:port` was taken for the same machine. |
| CF2 | Seven machines joined after the backup, and were cut off from the five seeds, which were restored. | Machines named only seeds. |
| CF4 | Copies of the shards' volumes were restored in place on other machines, with new data folders. | With no card no old machine was known, so none had to be accounted for. |
| CF5 | The cluster had moved. A trial on its drained machines came before the restore there, or the move was under 0.4.0. | Only the memo of the path's latest cluster was read, and no memo counted as no machines. |

**Cause.** In all four, that nothing was known counted as evidence.

**Fix.** Each old machine must answer that its landmark has the origin's own memo, and that nothing runs where that did. A memo names every machine with a shard, and all of the family's memos at that path are read.
A founder without a card counts itself as an old machine. The rule for an origin at an unknown port was a special case of this one, and is gone.

**Cost.** More restores of several machines need `--replace`: if an old machine with a shard is down or has no landmark, if the origin never ran under 0.5.0, or if a cluster of its family at the same path had a machine that the new one lacks.

**Tests.** `instance.TestEachOldMachineMustShowThatItHasLeftTheOrigin` (CF1), `daemon.TestEveryMachineWithAShardIsRemembered` (CF2), `daemon.TestAMachineWithoutACardMustShowThatTheOriginHadIt` (CF4) and `daemon.TestALandmarkNamesTheLastSeedsOfItsCluster` (CF5). Each has a guard.
