# K144. Sleepers that could not serve counted as serving until they were tried

**Found by** a model that read the manual against its promises. 

**Cause.** As for [RE7](re7-healthy-while-a-busy-route-was-down.md). Nor did `/readyz` ask the shards.

**Fix.** That of RE7. The verdict also fails while most of a route's shards do not work, or have another boot than the keeper has seen.

**A second fix.** The checks still passed when the installed program could not run the sleepers. Launchers now [say what it has](k150-an-upgrade-asks-no-idle-machine.md), and the verdict fails if none has some route's machine at its version. To wake a route for each check would have ended all sleep.

**Cost.** As for RE7 and [CL8](cl8-the-live-page-was-green-without-a-gateway.md). While checks are made with `--idle-after`, each launcher starts the program once a minute, and whenever the file has changed. They fail until a new file has answered. Lambda's functions are not asked.

**Tests.** `TestTheVerdictKnowsWhatNoKeeperDoes`, `e2e.TestNoCheckPassesWhileNoProgramCanRunTheSleepers`.
