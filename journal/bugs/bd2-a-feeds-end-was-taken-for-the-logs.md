# BD2. Beside a feed, a sleeping route's log gave a false empty page

**Showed.** A route's last write was a refusal, and it fell asleep with a feed open. A long poll from that index got no entry, and a watch no event.

**Found by** a model tester, on real processes.

**Cause.** The group client kept one index from which a sleeper has nothing. A refusal is no change, so the feed's empty page set that index before it.

**Fix.** It keeps one for decisions and one for changes. A feed's page counts for the first only from its `Next`.

**Cost.** Such a poll now wakes the route, as it does with no feed.

**Test.** `groupclient.TestAFeedsEndIsNotTheLogs`. With the fix taken out, `sim.TestSeedsWithReaders` finds it by random seeds.
