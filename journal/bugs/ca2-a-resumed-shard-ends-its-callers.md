# CA2. A shard that is resumed from a snapshot makes its callers panic (open)

**Found by** a model tester, with a real virtual machine that went back by 3 s. Workers and a keeper on other machines ended with "it has been resumed from an image of its memory". Routes wrote again within 3 s, and nothing was lost.

**Cause.** At a new connection the shard names the session's last call at once, before it has asked its witnesses. A resumed shard names an old one, which the caller has dropped. The caller takes any mark that it does not know for proof that it has gone back itself.

**Fix.** None has been tried. Each call could carry its place in the session. A place that the caller has passed would then show that it is the shard which has gone back.

**Test.** `remote.TestAProcessOutlivesAShardThatIsResumed` is expected to fail.
