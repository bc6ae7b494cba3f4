# TH2. Slow syncs, which used to be ridden out, stop a cluster

**Found by** a model tester, who delayed every sync with strace. [Steps](steps.md) caused it.

**Shows.** At 0.6 s a sync, one hold of five was decided, and at 0.8 s none. `6a125c19` decided all. A data folder that takes 2 s does the same beside a quick PostgreSQL.

**Cause.** That of S19, under which the manual lists it: an answer needs three syncs in a row, and its caller waits no longer than for one.

**Not fixed, and not tried.** Steps stay, since without them a seat can be sold twice. A caller could wait longer for a write that is stored, and only awaits its step.

**Test.** That of S19, which is expected to fail.
