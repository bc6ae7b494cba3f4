# Machines that move

## The problem

A machine is known by its name, and Mayfly was first tried where a name keeps its address. In an imitation of Kubernetes, pods traded addresses ([VP1](../bugs/vp1-pods-trade-addresses.md)) and sat behind proxies ([VP2](../bugs/vp2-a-proxy-acknowledges-for-the-dead.md)), and the cluster stayed down.
So each link was asked two things: whom has it reached, and whose word does it take that the peer lives?

| link | whom it has reached | that the peer lives |
|---|---|---|
| store | The greeting names the shard, as before. | A call with no answer ends the connection, as before. |
| control, launcher, keeper | A header names the machine. Another refuses, and the caller drops its connections to that address. | A call with no answer drops the idle connections. The sentinel is renewed every 2 s. |
| mail | The server's greeting names its machine. | A line that is quiet for 2 to 4 s is probed. |
| datagrams | The name is the seal's associated data. | A silent name is looked up each second. |
| PostgreSQL | The stamp, as before. | A new connection that leads to another primary ends the rest, as before. |

The datagrams had the worst hole, which no run had shown: [one machine could count as two witnesses](../bugs/qe1-one-machine-answered-for-two.md).

## Options

Only the chosen ones were built.

- **Close the connection on the one refusal that existed.** That mends the agreement on an instance. But a launcher or a witness would go on working under another's name, with no refusal to go by. So the check is in the guard of every control port.
- **Have the wrong server close it.** Another program at that address would not. So the caller drops it. `net/http` can only drop all of a transport's connections, which would be a thousand machines' for the sake of one, so each server has a transport.
- **A certificate for each machine.** TLS is optional, and datagrams have none.
- **Give up the sentinel after 2 s.** The calls that had waited would then all connect at once, and a hung server's queue would fill, which the sentinel is there to prevent. Renewed in place, it leaves one connection every 2 s.
- **NATS's own pings.** They wake an idle process for each line. The roll call is begun by a letter that is sent anyway, and costs that one comparison. A process that sends nothing at all still has only the kernel's word.
- **Keep lookups for a fixed time.** At 2 s every restart is found late, and at 0.1 s the flood stays. An eighth of the answer's age does both: 181 questions a second, where there were 1,000 to 2,000.

## Wrong guesses

- That every control call should name its machine. Three ask who is at an address: the call back, the check of a new name, and the check that a restored cluster's origin has stopped. Those use `Whoever`.
- That idle connections can be dropped after every time-out. `net/http` then also ends the handshakes under way, and a starved server would never finish one. They are dropped once for each silence.
- That a wrong machine's refusal is a refusal. A shard turns to the deputies only after silence, so it counts as a failure to connect. A refusal by another instance comes first, and still counts.
