# XC1. A revert brought back a fork whose inherited bytes had been freed

**Found by** a model tester, on real processes. A fork expired in the successor of its group, which freed its deleted source. After the revert the fork was back, and every read got 410.

**Cause.** A source's bytes went with its last pin. But a pin and its fork are in different groups, and either can go back alone.

**Fix.** Pins now decide only when a path is free. What a stream gives up becomes *remains*, and [one rule](../../internal/streams/remains.go) frees those:
all eight groups answer that they have no heir, the catalog shows the same groups with no predecessor before and after, and all of that holds again a minute later.
Bytes go at once only if their stream is known never to have been forked, which takes a group that has never lost history.

| option | why not |
|---|---|
| keep the pin while a group has a predecessor | it leaves XC4 and K114, and the source's path stays taken |
| unpin only after a minute | the protocol's suite gives a source five seconds to become 404 |
| free by a timer, a minute after the unpin | a backup holds that timer, which fires after the restore with the fork alive |
| forks copy their bytes | a fork of gigabytes could not be made within a call |

**Cost.** Version 2 of the streams' machine, to which leaders raise their groups unasked. Version 1 still replays with the same digests.
Remains last a minute, and for as long as any of the eight groups is silent or has a predecessor. Those that had to be kept are looked at again each hour. Each look wakes all eight groups.
That holds for all streams of version 1 and of restored groups, forked or not.

**Tests.** `TestAForkThatEndsBeforeARevertHasItsBytes`.
