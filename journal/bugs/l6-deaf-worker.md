# L6. A worker that heard no peer held up a rejoin, with every shard up

**Showed.** In 10 seeds of 200, a write waited a minute after every shard had restarted.

**Found by** the first search of `52f117e`.

**Cause.** The deaf node rejoined first. The others then chose a higher term, needed it in every record, and asked for it only by mail. The simulator
excused a rejoin beside a machine with bad mail, and no longer does.

**Fix.** A node whose campaigns fail reads its peers' records once a second, and takes up a suspect's term
([election.go](../../internal/node/election.go)).
If it cannot reach the suspect's shard either, its keeper moves it.

That is safe, because it is the step that `SignalAdvanceTerm` already causes, for any term and at any time. Raft lets a node move to a higher term
whenever it likes: it grants no vote and acknowledges nothing by that, it never lowers its term, and nobody hears of the new one before it is stored.
So it does not matter if the record that was read is stale or rolled back. Nor does the rejoin rely on who asked. It goes on only once it has itself
read the term in a witness set. A wrong term can cost an election, and only a node without a leader reads any.

**Cost.** Five small reads a second for each node that has no leader, and [fewer on a slow store](s14-reading-terms-on-a-slow-store.md).

**Test.** `sim.TestADeafWorkerHoldsUpNoRejoin`.
