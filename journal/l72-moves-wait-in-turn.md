# L72. A crew is moved too slowly from a machine that has lost shards and mail (open)

**Showed.** In the simulator's seed 1004519087706871 at `91e5a83`. All five workers were on one machine, which lost three shards, and its mail with the gateways and four machines. Every host sent 60 ms late.
The keeper began to move them after 2.4 s, two at a time, and the leader last. The leader's successor got no mail through to it, and waited. Then a shard restarted, and [three leaders followed one another](l5-calls-in-a-row.md).
The write had waited 5.5 s when the seed ended, the last 2.9 s of them after that restart.

A story of this is worse than the seed. With nothing slow and no restart, but no mail between that machine and any other launcher's, a write takes 7.5 to 8.3 s. It took 6.9 to 7.4 s at `552bef5`.
A soak does not count all of that, since it owes a route nothing while most of its workers have bad mail.

**Cause.** Three waits of 2.4 s come in a row. The keeper takes one to find that the workers cannot reach healthy shards. It starts two successors, and each [waits for a handover](../internal/worker/handover.go) from a worker that cannot hear it.
The third, which the majority needs, is started only when one of those has claimed, and waits as long again.

If the successors are heard, the write takes 2.8 to 3.2 s, and 3.8 to 4.2 s with hosts 60 ms late. That leaves no room for a restart of the leader's shard meanwhile, which makes it 5.2 to 5.8 s.

**Fix.** None yet. In a trial a successor waited 0.3 s and no longer, and the first story took 3.3 to 3.6 s. That is no fix as it stands, since it would cut short every handover that takes longer, and it had no other test.
A worker that hears its successor should say so at once, and only a successor that has had no such word should claim early. An older worker sends none, so the keeper would have to say which kind it relieves.
Or the keeper, which both can reach, could pass the request on. An earlier claim also ends sooner a worker that may alone know of a write, as in [L60](l60-the-last-to-know-made-room.md). For the second story, the keeper could start at once all the moves that a majority needs. Neither was built.

**Cost.** None.

**Test.** `sim.TestACrewIsMovedInTimeFromAMachineThatHearsNoSuccessor` and `sim.TestACrewIsMovedInTimeAcrossARestartOfAShard` are expected to fail.
