# Bugs

| what | how it was found | regression test |
|---|---|---|
| A new shard's folder was never synced into its parent, so a power cut could take the whole folder, with claims and writes that had been acknowledged. | the first run of a test that drops unsynced data | `pebblestore.TestAnswersSurviveAPowerCut` |
| A gateway short of CPU time spent it all on 429s, and its goodput fell to a quarter ([gateway.md](gateway.md)). | `mayfly bench --scenario overload` on few cores | `gateway.TestRefusalsAreHeldBackOnlyUnderStrain` (the brake only; the collapse needs the benchmark) |
| Duplicate launches ratcheted a crew's retirement times forward, until workers were retired seconds after they started. | the keeper's fake platform | `keeper.TestDuplicatesCauseNoChurn` |
| `/readyz` answered 200 before any route served, if the routes were created between its listing of them and its lookups. | a new cluster was "ready" in 1.1 s, against the usual 2.6 | none: the order of two calls was swapped |
