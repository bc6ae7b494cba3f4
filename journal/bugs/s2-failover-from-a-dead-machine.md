# S2. A PostgreSQL failover took 13 to 20 s if the old primary's machine was dead

**Showed.** With both servers in the URL and the first one silent, every route wrote again 20.4 s after a prompt promotion, and 13.4 s after one
that came 10 s later. Where connections were refused it took 1.4 s.

**Found by** the first search of `52f117e`.

**Cause.** A connection took 3 s to be found dead, and each found that out for itself. Every new one then waited for the first server, and
a shard makes four in turn. A dial timeout of 300 ms still left 7.8 s, since each server is dialled twice, with TLS and without.

**Fix.** If the URL names several servers, a dial has 300 ms, a server that let one time out is passed over for a second, and a connection is
given up after 1.5 s of silence. One connection that times out ends all of the pool's. Routes now write again 3.2 to 3.9 s after a
prompt promotion (five runs), and 1.4 s after a late one (one run).

**Cost.** With several servers in the URL, a network that stalls for 1.5 s costs the connections, where it took 3 s. A server that was over 300 ms away could not be reached, which is [S12](s12-a-distant-server.md).

**Test.** `postgres.TestAShardLeavesADeadMachineForTheNextInTime`, which took 18.5 s before, 8.6 s with the dial timeout alone, and 2.3 s now.
