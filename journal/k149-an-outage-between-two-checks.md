# K149. An outage between two checks uses up part of a TTL

**Found by** reading, and then staged by a model tester on real processes, with a TTL of 60 s and the shards paused for 12 s.

**Cause.** This is left of [SM8](sm8-a-stall-ran-down-a-ttl.md). A group sees an outage only by a timer that is late, and a stream's timer is due at each quarter of its TTL.

**Still open. No fix has been tried.** A heartbeat timer would measure every outage, but no group with a TTL could then sleep.

**Test.** `streamapi.TestAnOutageBetweenTwoChecksUsesUpNoTTL`, expected to fail.
