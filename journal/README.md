# Journal

The manual says what Mayfly does today. The journal says why: each problem and how we knew, the options with their numbers, why one won, and what we got wrong.
Its authors are models, and so is every tester and reviewer that it names.

| folder | contents |
|---|---|
| [decisions](decisions/README.md) | one file for each key decision |
| [bugs](bugs/README.md) | one file for each bug, under its ID |
| [measurements](measurements/README.md) | runs, soaks and independent checks of earlier code |

Entries keep the words and paths of their day. [names.md](decisions/names.md) maps those to today's, and [the changelog](../CHANGELOG.md) maps commits to versions.

## Ten to read first

| file | decision |
|---|---|
| [main-job.md](decisions/main-job.md) | the job, the target, the baseline, and the shape of the whole |
| [fencing.md](decisions/fencing.md) | fencing, and why not leases; five nodes against one fenced writer |
| [rejoin.md](decisions/rejoin.md) | rejoining after a lost disk; the first sketch, which failed; the model |
| [write-path.md](decisions/write-path.md) | cumulative values against one batch at a time; repeats; how reads are proved |
| [answers.md](decisions/answers.md) | running a command before logging it, so that no answer ever changes; versions; panics |
| [snapshot.md](decisions/snapshot.md) | snapshots that nobody loads; copying the leader's tables against every node making its own |
| [frames.md](decisions/frames.md) | the worker as the unit of replication: frames in each node's own record against chunks in a slot's; going round etcd's Raft; proofs and clocks in frames |
| [behind.md](decisions/behind.md) | finding out a disk that is behind, by a counter; `mayfly init`; what that replaced |
| [simulator.md](decisions/simulator.md) | what the simulator can and cannot show |
| [no-fast-path.md](decisions/no-fast-path.md) | deleting the hand-written path round Raft, and what that costs |
