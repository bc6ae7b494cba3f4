# G8. One stray library write made a route's log answer 500

**Showed.** After a `mayfly.Client` had written other bytes to a ferry route, every page of the log that held them was a 500, and every follower stopped there.

**Found by** the first search of `52f117e`.

**Cause.** The ledger refuses such a command, and the refusal is logged like any other. The gateway could not decode it, and failed the page.

**Fix.** If the ledger called it invalid, it is listed with the `op` `invalid` and no arguments. A command that the gateway cannot read but the ledger carried out still fails the page, rather than be passed over.

**Cost.** The log has a new `op`.

**Test.** `gateway.TestACommandThatIsNotTheLedgersLeavesTheLogReadable`.
On a real cluster the page with a stray write is a 200.
