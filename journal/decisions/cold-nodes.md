# Cold nodes, and what a crew costs

At `896cd649` the workers took 10.3 of [the peak's](the-peak.md) 21.5 cores, and its bursts queued for one. We wanted a third of that.
**That is missed: 15% is shown.** Half of it came from the code, and half from having three crews for four. The profile is still flat.

The runs were on 32-core AMD EPYC VMs, and waits are in ms. A *quiet* run had its VM to itself, and lost no core to its host. Each was valid, with no wrong answer:

    mayfly bench --routes 2000 --rate 40000 --lifetime 2m --warmup 5s --duration 45s --past 20kB --seed 7

A *busy* run had 48,000 writes a second, with no past and no replacements, on a VM where other work took the cores that it left. It was cut short after its profile, and its answers were not checked. The trials' switches are not in the history.

## What a miss costs

`Node.Receive` took 250 ns for some thirty instructions. An entry passed through about 25 objects of each follower's, and each lay in another page. This is the time for twenty loads that depend on each other, in cold memory:

| where they lie | ns |
|---|--:|
| in twenty pages | 5,200 |
| in one block of 2.5 kB | 1,400 |
| the same, when all of the block has just been asked for | 600 |

[Prefetching had lost twice](turns.md), on memory that was scattered. So we first gathered a node into three blocks: itself, [what belongs to its claim](../../internal/node/tenure.go), and its leader.
Timers, jobs and short lists lie in their owners, and callbacks are methods and not closures.

## What each change gained

Shares are of a worker's processor time, from one busy run's profile each. A *turn* is about two thirds of that time.

| change | gain | kept |
|---|---|---|
| Three blocks. With them, logs' values share chunks, and neither a term nor a trim looks at an old entry | 7%, against the gateways and the generator | yes |
| Heartbeats go round etcd's Raft, which is told of entries without their data | the library had 2.7%. What is left was not summed | yes |
| No allocation for the names in an append or a request's place, or for a reply | 0.6% | yes |
| A frame that is not due for a copy does not ask its logs whether they need it | that had 0.8% | yes |

The ways of preloading took turns every 37 ms within one busy run, and we summed the turns' processor time. Two that were the same differed by 0.2%.
A letter now ends with [a list of its groups](../../internal/proto/mail/index.go), so a worker knows a turn's nodes before it has decoded anything.

| what is asked for, before any message is handled | a turn, against no preloading |
|---|--:|
| each node's first two blocks | 0.930 |
| **and its leader, with what waits there** | **0.911** |
| and the state's tree | 0.922 |
| all that, but only every second line | 0.958 |
| only every eighth line | 0.990 |

| then, in another run | against the best of those |
|---|--:|
| **the tree too, but only for a request** | 0.979 |
| **each node's memory is asked for during the three messages before its own** | 0.966 |
| during the four before | 0.974 |

The two that were kept were not timed together in that way.

## The sum, and the crews

Each figure is one quiet run. *First changes* are all but the last table's.

| | crews | workers' cores | all cores | write p50 | p99 | p99 of the 5 s with a burst | GB |
|---|--:|---|---|---|---|---|--:|
| `896cd649` | 4 | 10.30, 10.27 | 21.5, 21.5 | 18.4, 18.0 | 40.4, 39.2 | 59, 57 | 5.3 |
| with the first changes | 4 | 9.45, 9.53 | 21.1, 20.7 | 17.4, 17.4 | 37.9, 36.1 | 52, 47 | 5.3 |
| likewise | 3 | 8.77 | 20.0 | 16.5 | 34.8 | 39 | 4.9 |
| likewise | 2 | 7.26 | 17.1 | 16.1 | 33.8 | 45 | 4.6 |

The run with three crews also had 5 s with a p99 of 109, which was not traced.

So **a worker costs about 0.22 cores before it has done anything,** or 130 µs a turn, and a booking about 120 µs. With four crews a turn leads only 1.5 bookings.
Its nap, its system calls and the goroutines of its sockets are a third of the profile.

### Three crews won

Four had been chosen because three took 8 s to come back from [an outage](../bugs/a400-a-backlog-fills-the-link.md). We ran that again once a worker bounded what it owes its link.
Each cell is one run on a busy VM, and all were invalid, since the generator fell behind or the run was cut short. The outages ran on a trial's build, which also gave old lines larger turns at the gate, and held no refusals.

| | 667 routes a crew | 1,000 |
|---|---|---|
| until every route writes, after 6 s with no store | 4.5 s | 4.3 s |
| the longest gap after each kill of 30% of the workers | 0.75, 0.92, 0.71 s | 2.2, 0.88 s |

**That first row is not of the kept code.** The larger turns broke the gate's window, and were dropped. Three crews then took 5.7 s in one run, where `f959a0f3` with four took 4.9 to 6.3 in three. [Later runs](../bugs/a400-a-backlog-fills-the-link.md#the-recall-lost) took 3.6 and 4.3.
So three crews now seem no worse after an outage than four were, and both [can miss promise 5](../bugs/a400-a-backlog-fills-the-link.md#what-is-left-a403). They won by the quiet run above, which saved a core.

Two crews are the cheapest, and come close to the goal of 16 cores. But in a run of 300 s, from which the host took 3.1 cores, a tenth of their workers' calm seconds filled a core, and their links held ten times as many transfers as with four.
So **a lone machine's crews have 667 routes.** The price is that a worker's death touches a third more routes than it did.

## Not built

| design | what it could save, of a worker | why not |
|---|---|---|
| One proof for all of a turn's reads, or one acknowledgment for a frame | little | A turn has 1.5 reads, and a frame as many entries |
| Followers in one dense array, beside the nodes | under 10% (guessed) | All of a follower's rules would be written twice |
| A NATS client of our own, which reads letters in place | 4% (modelled) | It replaces a well-kept library |
| A rider is sent as its frame's number, without its bytes | 4%, and as much time again in the shards (modelled) | A rider earns a delay of its own by being a whole call. No real store would hedge for free |
| A frame's values use their memory again | 1.6% (modelled) | One mistake would store wrong bytes |

## What went wrong

The simulator found a panic at once. The library looks at an entry when it learns that it is committed, and the log had forgotten it by then. Heartbeats used to tell it in time, by luck. Now it is told before anything is forgotten.

A turn also took letters that had come after it read its clocks. A worker that was paused just then could stamp a hold early. The simulator does not run that code, and an independent tester found it. It is mended, and has [a guard](../../internal/loop/runner.go).

## Wrong guesses

- *A miss is all in the page's translation.* Then one line of each page would have been enough to ask for.
- *A busy run's gain carries over.* There the first changes saved about 15%, and in quiet runs 8%. Other work makes memory colder.
- *Followers are most of the cost, so bulk would pay.* There is no bulk: twenty workers turn 1,600 times a second each.
