# K151. A route with 16 predecessors kept no successor that was replaced

**Found by** a model that read the code. Whole copies of the route's log could be erased, when their source had already gone.

**Cause.** Nothing could be dropped during a succession. So the catalog gave up the replaced group, in order not to wait for ever.

**Fix.** Such groups may take a route to 32 predecessors. Beyond that it waits. Above 16, an operator can drop any that the succession does not need. No earlier release could store that state, so old logs replay as they did.

**Cost.** The longest entry that lasts is twice as long.

**Test.** `catalog.TestNoReplacedSuccessorIsDroppedForWantOfAPlace`.
