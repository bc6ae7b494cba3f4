# R7. What calls kept in a worker's memory had no total

**Showed.** With 32 to 300 library queries at once that each scan about 25 MB, leaders reached 238 to 292 MB. With 300, none was answered in a minute.

**Found by** the first search of `52f117e`.

**Cause.** Each call keeps what it has fetched until it ends, up to 32 MiB. Only what was on its way had a total.

**Fix.** The worker [counts](../../internal/node/lsm/pins.go) what its calls keep. Beyond 32 MiB only the eldest may fetch more. The others are refused
as overloaded, let go of what they have, and are repeated by their clients. So the total is about 64 MiB, and one call always ends.

**Cost.** A call that is refused fetches again. While large calls fill the room, small ones that miss the cache are refused too. A crowd of large
calls is served about one at a time, and slowly, since the rest use up the bandwidth. That is an overload, in which the promises allow refusals. Its lasting after
the crowd had gone was a bug: [W4](w4-abandoned-reads-kept-the-room.md).

**Test.** `rsm.TestWhatCallsKeepInMemoryHasATotal`. On real processes, with 32 and then 300 scans of 25 MB at once for 15 s, no worker passed 108 MB. Six
scans were answered, and then one. Small writes that missed the cache waited up to 2.7 s. Before the fix a worker passed 450 MB, no scan of the 300
was answered, and a write waited 12.6 s.
