# Testing the circle

Someone who did not write [the circle](circle.md) tried to make it lose a write, answer wrongly, or stop a route for five seconds.
Reading found five bugs. Four got a failing test before their fix, and the fifth was first shown on a bridge. No run of real processes lost a write.

## What was wrong

| bug | why it was missed | fix |
|---|---|---|
| **Just above twelve machines, claims and votes could be checked like any other call.** A circle of 18 can hold all of 13 machines. The canvass was switched on only if some machine was outside it, though a glance asks three. | The tests had 30 machines or more. | It is on whenever there are seats. |
| **On up to twelve machines, a silent machine was asked only once a second if datagrams did not reach it.** It was always called only once a call had got through. So it could come back behind a firewall, or at a new address, know better, and be passed over. `cb00b65` asked it before each answer. | The limit on calls was added for a thousand machines, and applied to all. | A small cluster calls a machine with each question once it has been silent for 100 ms. |
| **A resumed shard took the answer to a question from its other life.** It numbers its questions as it did the first time. An answer leaves out all that the asker has seen, so one that came late said "nothing new". | A random first number keeps processes apart, but it is in the snapshot. | The answer repeats the asker's count, and is ignored if the shard has not come that far. |
| **Each dead chief made every bystander's memory a second older, and each hung one two.** Seeds are neighbours in the list, so those added up. A hung chief also held up the other chiefs' saves by a second. | The tests had every chief up, or one that lagged. | A bystander goes on to the next chief at once, and passes over a failed one for 30 s. A save waits 100 ms for the fetch. |
| **Dead machines cut a shard off from the live ones.** A datagram waits in the kernel until ARP finds its machine, and takes up its socket's buffer meanwhile. All questions shared one socket. | Loopback has no ARP. | A full socket is replaced, and read for another second. |

The last was measured on 12 machines, each a network namespace on one bridge, with four of them unplugged. Each row is one run of 12 s at 200 writes a second, on four shared cores.

| | sends that found the socket full, on one shard's machine | write p99 |
|---|--:|--:|
| before | 12,249 of 27,087 | 461 ms |
| after, with the second fix too | 28, each then sent again | 47 ms |

With two unplugged, under 1% were lost. A larger buffer would only need more dead machines, and a socket for each machine would be a thousand for a canvass.

An answer that the network itself holds for the whole of a resume still fits a repeated number. We suppose that a held TCP segment would have fitted too, since sequence numbers are in the snapshot as well.

## What the manual left out

- A rollback of two counts that only a bystander knows of is never found. It now has a test that is expected to fail.
- Without UDP, a canvass asks nobody. That has such a test too.
- The caller need not be in the snapshot, if the shard's clock shows a pause of under 2.5 s. Its clock then gains nothing.
- A launcher that nobody asks finds a wrong clock in 2 s, where it took 0.1 s.

## What held

These ran on the bridge, with 200 writes and 200 reads a second, and every answer was checked. Each is one run.

| machines | fault | longest gap |
|---|---|--:|
| 12, TLS | every machine drops UDP, and each shard logs that | 59 ms |
| 12 to 16 and back, TLS, no UDP | the cluster file changes under load | 105 ms |
| 16, TLS, no UDP | four chiefs' `up`s are paused | 288 ms |
| 16 | four chiefs and a launcher's machine can call, and cannot be called | 272 ms |
| 16 | all answers by UDP are suddenly dropped | 26 ms |
| 16 | 30% of datagrams are dropped | 64 ms |
| 16 | 40 busy loops share the four cores for 6 s; p99 is 25 ms afterwards | 115 ms |
| 16 | two seeds, two machines in front and three launchers' machines are unplugged | 2.8 s |

`mayfly chaos --machines 16 --faults machines` kept every promise that it checks, with a longest gap of 2.0 s.

Datagrams are sealed with a key from the control link's token, the instance and the protocol, so another cluster or an earlier instance gets no answer. A chief relays nothing from its folder. We found no way around either by reading.

**Not tried:** a real snapshot of memory, since we had no hypervisor; datagrams that the network repeats or reorders, since the kernel had no `netem`; and over 24 machines.
