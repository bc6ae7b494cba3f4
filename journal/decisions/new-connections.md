# New connections in an overload

## The problem

`bench` never opens more than a few connections at a time, and falls back on HTTP/2. Most clients of HTTP/1.1 dial whenever none is idle. With TLS, [that fed itself](../bugs/fl2-handshakes-fed-themselves.md).
In the collapse the gateway had 80% of the cluster's core, and three quarters of that went to handshakes.

[The load](../measurements/crowd.patch) is net/http's client, with 15,000 connections at most, at one gateway. The whole cluster, of 100 routes, had one core of a busy VM, whose speed varied twofold.
It offers 3,000 calls a second for 4 s, then 12,000 for 8 to 10 s, and then 3,000. A try has 12 s, and a customer 3.

## The design

[Newcomers come in rounds](../../internal/base/listener/handshakes.go) of 8 handshakes and 64 accepts. Between two, the process runs whatever else is ready, and looks at its sockets.
So an idle gateway gives them most of its time, and a busy one what is left. No rate is measured or set.

- A connection waits for its turn once its first bytes have come, and before any is read. So a silent one takes no turn, and a hello that is never answered is never parsed.
- The address with the fewest that wait goes first. For 5 s it is the oldest, and a full port leaves the rest in the kernel. After that it is a flood: the newest go first, and the oldest are closed as before.
- One that has had its turn is the last to be closed.

| in turn | calls decided a second in the first 2 s | in the flood | p99 4 to 6 s after it, s |
|---|--:|--:|--:|
| before | 286; 182; 113 | 175; 1,992; 2,263 | 12.0; 5.7; 6.3 |
| rounds† | 2,902; 1,654; 2,783 | 6,048; 4,817; 4,277 | 4.6; 4.5; 4.4 |

† The first run had a burst of 2 s, for 5. The last column counts from a customer's first try, and both builds were normal about 8 s after the flood, but for the first old run.

**The worse side.** Once the old code had let the client fill its 15,000 connections, the client could dial no more, and the cluster decided about 5,700 a second. With rounds the client goes on dialling, and it decided about 4,000.

Of 4,000 connections that were opened at once to an idle gateway, 1,371 and 1,239 failed before, in about 2 s. With rounds, 182 and none failed, in 5.1 and 3.7 s. Of 10,000, 810 and 3,652 failed before, and 1,333 and 1,005 with rounds.

## What lost

| tried | why it lost |
|---|---|
| To wait in `GetConfigForClient`, with the hello read | Reading and parsing took a tenth of the core, for connections of which nine in ten were then closed. |
| A burst of 2 s | 5,370 of 10,000 connections failed. |
| 512 accepts in a round, so that the kernel's queue stays short | It halved the handshakes, and did not cure what is left. |
| To stop reading requests when full | It was not built again: [the first try](flood.md#what-each-part-gains-and-what-lost) left calls in the sockets for over 12 s. A client gives up then, closes its connection and sends the call again on a new one, which is this bug. Pings would wait too, so our clients would take the gateway for dead. |

## What is left

**Clients that give a try only 2 s keep such a gateway down after a flood.** It then decided 200 to 400 calls a second of 3,000, where it had decided none.
They dial 6,000 times a second, the gateway accepts 3,300, and the rest wait in the kernel or are dropped there. Go's client gives each free connection to its oldest call, which is about to give up and so closes it.
To fail those dials quickly, the gateway would have to accept some 15,000 a second. An accept and a close cost it about 45 µs, on under half a core.

Only the booking port has rounds of handshakes. The cluster's own clients give a handshake 10 s, and keep their connections.
