# O4. A relay that congestion had started never ended on a busy route

**Showed.** With 1,000 followed routes, 360 requests a second were still relayed 20 s after a disturbance.

**Found by** the first search of `52f117e`.

**Cause.** The leader's direct answer ended the relay, and a relayed answer that was already on its way started it again.

**Fix.** A relayed answer starts no relay while the leader has lately answered for itself.

**Cost.** None that we found. Relays were only ever tried after that long a silence.

**Test.** `courier.TestARelayEndsAlthoughARelayedAnswerIsStillOnItsWay`.
