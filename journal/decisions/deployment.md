# One file, one secret, and no coordinator

**The problem.** The same `mayfly up` has to serve a laptop and 1,000 machines, with no process that everything depends on and no traffic
from everyone to everyone. These choices were made by argument. Only the views were measured, and no rival was built.

**Machines never talk to agree,** but for [two names](identity.md), which came later. Each draws the whole map from the cluster file and derives every credential, the certificate authority
included, from one secret. The price is that every machine holds that secret (see [security.md](../../docs/operate/secure.md)), and that a change means
copying the file. Having launchers register themselves with the keepers would have spared the copy, but the admin port needs the list too, and a
restarted keeper would have had to wait for them all to call again. The keeper had such a call for a while; it was removed unused.

**Shard numbers.** The catalog stores numbers, so a file that renumbers shards hands routes empty disks, and five empty disks look like a new
route. Dealing shards round the machines keeps the catalog's five apart, but renumbers them all when a machine is added. Numbering them machine
by machine is stable, but puts two of the catalog's records on one machine. We deal the first five and number the rest machine by machine, and
each machine refuses a map that disagrees with the last one that it ran.

**Views are gathered when asked for**, by whichever machine is asked, from each machine's `up` and each keeper. With 1,000 machines, 10 keepers
and 100,000 nodes, all mocked with canned answers on loopback ports of their own (4 cores of a busy 32-core AMD EPYC VM,
`go test ./internal/cluster/admin -run - -bench Views -cpu 4 -benchtime 5x`):

| view | time | size |
|---|---|---|
| `/v1/routes` | 612 ms | 25.9 MB |
| `/v1/processes` | 227 ms | 13.0 MB |
| `/v1/totals` | 33 ms | |
| `/metrics`, less the shards' and gateways' own series | 36 ms | 2.7 kB |

That leaves out the keepers' own work, and the network. It says that one flat round of calls is enough at that size, and a tree of collectors is not needed.

**Ports on a lone machine** are picked by the kernel, from the range that it also gives to outgoing connections. While a killed shard is down,
any of thousands of reconnecting workers could take its port. So `up` keeps a socket bound to each port and never listens on it: Linux then
passes the port over for others, and still lets the shard have it.

**Wrong guess.** We expected the nodes of a dead shard to show it. They stay `follower` until the shard returns, so no metric could
tell an operator of a dead shard. `mayfly_server_up` was added for that.
