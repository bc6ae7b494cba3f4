# K111. `safe-to` did not weigh a route that was created after its answer

**Found by** a model that read the manual against its promises. 

**Cause.** It went through the catalog's entries. With `--replicas 3` and no such route yet, it allowed two machines.

**Fix.** It also weighs a route of `--replicas` nodes, placed as creation would, with as many records on the targets as the rule allows.

**Cost.** With `--replicas 1`, only a drained shard is safe to stop.

**Test.** `TestWhatIsSafeToStopStaysSoForARouteThatIsCreatedLater`, with a guard.
