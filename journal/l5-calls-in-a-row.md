# L5. Recovery made store calls one after another (partly open)

**Showed.** 64 seeds of a long soak were answered in 5.0 to 9.4 s. All had tables far below their real size, or a store that gives one item a page.

**Cause.** A page of the history fetched its volumes in turn, a log in short pages cost two rounds for each incarnation, and a table in short pages
was read a piece at a time. And a rejoin that has lost nothing still lists its tables and copies a snapshot, twice.

**Fix.** The first three read side by side, which brought 43 of the 64 under 5 s. A load of a log still ends on a read of everything after its highest
key, so what it returns was the record at that moment. **The rejoin is open.** Its only fix lets a suspect keep its own snapshot if its log meets the
witness's. That bears on safety and the abstract model does not have it, so it was left out. Twelve seeds, with several faults in a row, missed even
with it. On `ca9bfc3` one of 8,909 fresh seeds missed the 5 s, and none broke a check of safety. That one, 3698025959897946, looks the same: tiny tables, one item a page,
a slow machine, two shards that restart, and a leader that is still fetching for its replay.

**Cost.** More reads at once from a store that gives short pages.

**Test.** `sim.TestRecoveryMakesFewCallsInARow`. `sim.TestARejoinThatHasLostNothingIsQuick` is expected to fail.
