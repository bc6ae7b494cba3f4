# FL1. A flood's held refusals came back as a second flood

**Found by** `scripts/peak.sh flood`, whose generator was late only after the flood had ended.

**Showed.** Two seconds into the calm, write p99 was 2 to 3 s again. The generator sent one try in a hundred 22 to 38 ms late, which made the run invalid.

**Cause.** A flood leaves six seconds of held refusals. As soon as a gateway had cores again, their pace grew to 400,000 a second, or over ten times that of the flood. Every customer who was still there came back at that pace.

**Fix.** Refusals that have waited for a second go at most eight times as fast as others are coming, and 3,000 a second more. With none coming, the rest go when their six seconds are up.

**Cost.** Those who are refused in a flood's last seconds now wait as long as those before them did. Some would have got in with the second flood, ahead of new customers: see [the figures](../decisions/flood.md#after-the-flood).

**Test.** `gateway.TestWhatAFloodLeavesIsRefusedNoFasterThanItCame`.
