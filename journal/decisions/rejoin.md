# Rejoining after a lost disk

**Problem.** Raft assumes that a node never forgets a vote or an acknowledgment. A shard's disk can be replaced, or put back from a snapshot, and an older disk
is as whole as the right one. A node that carried on from it could vote twice in a term, or help elect a leader that lacks a sale. etcd's library does not cope
either: a leader never lowers what it believes a follower to hold.

## The options

| option | why not |
|---|---|
| Retire the node, and add one with a new identity. | It is the textbook cure, but it needs the loss to be seen. If every restart counts as a loss, a power cut leaves no majority to change the membership. |
| Have peers remember how far each node had come. | It works only if the peer that knows is up. A coarse form of it came later, as a second line: [behind.md](behind.md). |
| Jump far ahead in terms, and remember a position in the log. | Our first sketch. It failed in two ways, below. |
| **End the present term, and copy the best log.** | Chosen. |

The last two start alike. Going back takes a restart, so each run of a shard has a random *boot*, and a record is *suspect* until it has rejoined under the present one.

## The first sketch

It tried to spare the node any copying. Terms came in *eras*, and a suspect moved the group on to the next era, which was to put it past every vote that it might have forgotten.
It noted the end of the best log that it saw as its *floor*, and would neither stand nor vote for a log that fell short of that. The leader would fill it up in the usual way.
It looked right to us. A throwaway model showed otherwise.

**It could stop for good.** A holds an entry that nobody else has. All shards restart, and every node takes that entry as its floor. Then A's disk is lost. That is one loss, and the entry was
never acknowledged, but now no log reaches the floor and nobody may lead. Of 20,000 random schedules of five nodes, 98 ended in a deadlock.

**It could elect two leaders.** A request for a new era may reach a single node. So a node can be eras ahead of the majority, stand there, lose its disk, rejoin from witnesses that
know nothing of that era, and later stand in the same term again. The votes reach both its workers. Those 20,000 schedules never found this: it was written by hand.

Two lessons came of it. A promise about a log must be backed by the log. And no jump is far enough to pass a vote that nobody else has seen. The simulator plays both against the real code,
as the stories *unreachable floor* and *leapfrog*.

## What was built

[The package's comment](../../internal/node/rejoin/rejoin.go) has the four steps. A suspect reads a set of witnesses, has the group store a term above theirs, reads them again, and takes the best log in the same write that makes it trusted.

- *A forgotten acknowledgment* may still be on its way to a leader. Once the witnesses show a later term, that leader can commit only what one of them holds.
- *A forgotten vote* is left to the candidate. With a majority in hand, it [reads the voters' epochs again](../../internal/node/replica/ballot.go), its own included.
- *After a power cut* nobody is trusted, so all five records together count as witnesses. They must be in the same epochs in both reads, or a slow reader could see three losses that never stood together.
- *A majority that is known to be lost* stops the group: [losses.md](losses.md).

The price is an election for each rejoin, one more store read in each election, and that a group with under three trusted records waits for all five shards. In the simulator, with store calls of 10 ms (80 at p99)
and a small route, the longest wait of a write during a refill was 26 to 103 ms for a follower's record and 107 to 263 ms for the leader's (`TestARefillCostsOneShortPause`, raised to 100 seeds).

## The model

[`internal/verify/model`](../../internal/verify/model/model.go) has these rules and little else, so it tries some 25,000 schedules a second on one core of a busy Xeon VM. It looks for two leaders in a term, a lost write, a stale read, and a group
that cannot recover. It is written by hand from the code, and nothing but care keeps the two alike. The real code is the simulator's business.

    go test ./internal/verify/model             # about a second
    go test ./internal/verify/model -deep -v    # about 18 CPU-minutes; -first N gives fresh seeds

| search | bounds | result |
|---|---|---|
| random | three nodes; 8 terms, 4 campaigns, 12 faults | nothing in 4 million schedules, of 265 million steps |
| random | five nodes; the same | nothing in 4 million, of 351 million steps |
| every state | three nodes; 2 terms, 2 campaigns, 1 fault | nothing in 3.6 million states |

Each of its 16 rules of rejoining is then taken out in turn, and the search must find a violation, which it shortens and prints. Fifteen fall within 4,100 schedules. The comparison of epochs between the two reads took 83,481, and
that was luck: with fewer campaigns, 900,000 schedules missed it. So a flaw of that depth can hide from a million schedules, and `make test` plays that one as a story. With three nodes we never saw that rule matter.
