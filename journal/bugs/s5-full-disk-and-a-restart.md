# S5. One full disk kept every route down after a restart

**Showed.** One shard of five had 8 MB free, and the cluster restarted. No route wrote for a minute, until room was made.

**Found by** the first search of `52f117e`.

**Cause.** A rejoin among suspects needs a new term in every record, and a full disk refused every put.

**Fix.** It takes a lone put of up to 192 bytes while it has room to clean. The same restart then took 2.3 s.

**Cost.** A short command passes too, which caused [T1](t1-full-disk-without-a-count.md). A disk with no room at all still stops the routes: that is [L3](l3-restart-beside-a-dead-shard.md).

**Test.** `diskstore.TestAFullDiskTakesATermAndForLongerTheCount`.
