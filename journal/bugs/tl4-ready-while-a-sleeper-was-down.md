# TL4. The checks passed while a sleeper could not be served

**Found by** a model tester, on real processes, in two ways. `/readyz` and `/healthz` passed for up to three seconds after a third shard restarted beside two dead ones. And they passed for as long as the only launcher hung.

**Cause.** The keeper doubted a sleeper if most of its shards had restarted, and the verdict if most were dead. Neither added the two up once the keeper had seen the restart. And the verdict asked no launcher.

**Fix.** The keeper counts records on silent shards with those that must catch up. While any route sleeps, the verdict needs a launcher that works.

**Cost.** With `--idle-after`, each check also asks the launchers.

**Tests.** `sim.TestASleeperDoesNotCountAsServingAfterARestartBesideTwoDeadShards`, `admin.TestTheVerdictKnowsWhatNoKeeperDoes`.
