# VK1. Shards that had left made a keeper think itself cut off

**Found by** a model, reading the code.

**Cause.** When most launchers fail, a keeper asks whether most shards answer it. If not, it takes itself for the small side of a partition, and launches nothing. It counted every number that a shard had ever had.
So once five shards of ten had left, the loss of three launchers of five stopped every route that had lost its majority, until a launcher was back.

**Fix.** [`reach`](../../internal/keeper/reach/reach.go) counts the records that the listed groups have on each shard. A shard with none counts for nothing, and nor does one that has left with some.
The witnesses count shards by themselves, and are not part of this fix.

**Tests.** `keeper.TestMostLaunchersLostAfterTheShardsWereReplaced`, and `reach.TestOnlyShardsInUseCount`. In the first 200 seeds of `soak -strain`, 37 replace every shard and then lose most launchers. Twelve were late before, and none after.
