# Bugs

| what | how it was found | regression test |
|---|---|---|
| A new shard's folder was never synced into its parent, so a power cut could take the whole folder, with claims and writes that had been acknowledged. | the first run of a test that drops unsynced data | `pebblestore.TestAnswersSurviveAPowerCut` |
| A gateway short of CPU time spent it all on 429s, and its goodput fell to a quarter ([gateway.md](gateway.md)). | `mayfly bench --scenario overload` on few cores | `gateway.TestRefusalsAreHeldBackOnlyUnderStrain` (the brake only; the collapse needs the benchmark) |
