# An independent check of overlapping rounds, and of HTTP/2 in a flood

A model tester who wrote neither ran these on crowded cores, so no timing here is a figure. It found [QO1](../bugs/qo1-a-stutter-cost-a-machine-its-time.md), [QO2](../bugs/qo2-a-long-name-was-judged-again.md), [QO3](../bugs/qo3-a-vote-did-not-wait-for-a-slow-link.md) and [QO4](../bugs/qo4-many-machines-on-four-cores.md).

## Censuses and canvasses

- **The same simulated stories ran before and after the overlap,** on 24 and 100 machines. A bystander alone knows better, and answers after 0 to 200 ms. Before that it was well, dead, deaf, slow or stuttering, or else datagrams were lost, or another machine or the chief was dead. Only QO1 and QO3 differed beyond chance.
- **Real processes.** A bystander was told that every shard had come further, under load: among 48 machines, among 70, while it stuttered, and beside a dead machine in front. No later hold was acknowledged. Reverted disks were found behind among 24 machines and among 70. No hypervisor was used.
- **The changed tests are as strict.** `TestACensusDoesNotStopAShardForItsOwnProgress` fails without either of its two rules. The relayed cases still fail without the relays' guards, and pass on 41 machines, where the chief asks all itself.
- **No test failed without the limits on overlapping rounds.** Two now do. None fails if a census that was overtaken sets the marks that the next one names.

## HTTP/2

- **The decoder** agreed with x/net's on 750,000 fuzzed inputs, but for where a table's size may come. There it follows RFC 7541, 4.2, and the library does not.
- **Three floods of one route,** each for 20 s, came from 27,000 streams of Go's client, 300 of Node's and nine curls. They had wrong tokens, trailers, slow and large bodies, `Expect` and cancelled calls. Each answer was checked against its request and the log.
  No answer was another's or lacked its body, every wrong token got 401, and no call that got 401 or 429 was in the log.
- The door shed under 5,000 calls in the first, and about 1,000 in the second, whose build held every refusal. So the third's build shed half of all calls at random, which was 67,000.
- The slowest call of each took 13 to 21 s at Go's client, which was starved too. That was not traced.

**Not tried:** TLS, a browser, real networks, and the balancer and the grid, which were only read.
