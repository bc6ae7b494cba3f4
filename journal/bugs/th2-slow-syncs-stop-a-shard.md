# TH2. Slow syncs, which used to be ridden out, stop a cluster

**Found by** a model tester, who delayed every sync with strace. [Steps](../decisions/steps.md) caused it.

**Shows.** At 0.6 s a sync, one hold of five was decided, and at 0.8 s none. `6a125c19` decided all. A data folder that takes 2 s does the same beside a quick PostgreSQL.

**Cause.** An answer needs three syncs in a row, and its caller waited no longer than for one.

**Fix, cost and tests.** Those of [S19](s19-three-round-trips.md).
