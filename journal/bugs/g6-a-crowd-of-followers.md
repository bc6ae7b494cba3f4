# G6. Many followers of one log stalled every route of their gateway

**Showed.** With 40,000 long polls at one index of a quiet route, holds on another route waited over 3 s each time that the polls ended.

**Found by** the first search of `52f117e`.

**Cause.** Each poll that ended was taken out of its feed's list by a search, on the courier's loop.

**Fix.** It is only marked, and the list is swept when the feed next sends or is answered.

**Cost.** A marked poll's few bytes stay until then, which is 9.5 s at most.

**Test.** `courier.TestACrowdOfFollowersTimesOutCheaply`.
On a real cluster, with 40,000 polls that ended together, the slowest hold on another route took 0.18 s.
