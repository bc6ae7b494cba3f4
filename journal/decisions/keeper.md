# Keeping nodes staffed

**Problem.** A dead worker must be replaced within a few hundred milliseconds, yet
a launch evicts whoever runs the node. So a keeper that is wrong about a worker
causes the very fault that it is there to mend, and one that is wrong about all of
them (it was paused, restarted or cut off) causes a storm.

## Decisions

- **No durable state.** Workers say what they run, and a new keeper calls the roll.
  An invocation's name holds its launcher's, so any keeper can place any worker.
- **Bids are fixed before the launch,** from the store's counter. Launches that race
  carry the same bid and all but one lose. That makes repeating a launch cheap, and
  is why two keepers on one beat converge.
- **A keeper judges only while it hears its own `Alive`.** "I hear from nobody" was the
  first idea, but it cannot tell a dead mailbox server from dead workers, and those
  call for opposite actions.
- **Launchers are questioned on doubt, not polled.** The first overdue report prompts
  a census of that worker's launcher, which uncovers everything that died with it.
  Polling would be traffic from every keeper to every launcher.
- **Three launches restore a group; the other two can wait.** They wait for 100 ms
  without a death, and for the urgent ones to be accepted. A launcher that throttles
  gets one request at a time, or the next free start would go to a random one.
- **Retirements are spaced within a crew** by retiring the older workers early, once.
  Crews that start together are set out of step by a phase from their number.

## What failed

- Retirement times were first kept, and only ever moved earlier. Each duplicate launch
  pushed the whole crew's forward again, until a worker was retired 5 s into a
  10-minute life. They are now worked out afresh at each review (fixed in `0818910`).
- A new route in a crew of 90 took 7.4 s to serve: each slot's handover was counted
  as unfinished until the new node voted, which it cannot until all five exist.
  Not waiting for nodes that have never voted made it 1.4 s (`de76f5f`).
- A successor whose predecessor had been killed waited 2.25 s for a handover, while
  the keeper counted it towards the quorum. The keeper now tells it (`de76f5f`).

## Figures

Real processes at `14c1b43`, 20 idle routes, default delays, on a 32-core AMD EPYC VM
that was busy with other work. One run, timed by polling `/v1/routes`, which lags by up
to 0.2 s. `mayfly chaos` measures such faults under load.

| fault | every route serves | every node votes |
|---|---|---|
| SIGKILL to 30% of workers | 0.7 s | 0.7 s |
| the same, with starts rationed to a burst of 10%, then 3% a second | 0.9 s | 6.6 s |
| SIGKILL to all workers | 0.7 s | 0.7 s |
| SIGKILL to the only launcher, so no exit is reported | 0.9 s | 0.9 s |
| SIGSTOP to a leader, with no traffic | 1.9 s | 2.3 s |

No worker was evicted when the keeper was killed or paused, the launcher was paused, or
the mailbox servers were killed or paused. With `--lifetime 5s`, none of 778 workers met
its hard timeout (an earlier run, just before `de76f5f`).

**Scale, on a fake platform:** one keeper, 100,000 nodes, 1,000 launchers.
`go test ./internal/keeper -run '^$' -bench Fleet -benchtime 1x -count 3`, same machine:

| | |
|---|---|
| the loop, at 100,000 reports a second | 0.47 to 0.54 cores |
| the second in which 30,000 workers die and are replaced | 1.7 to 1.8 s of CPU |
| a summary; a full view | 19 to 24 ms; 85 to 105 ms |

That leaves out receiving and decoding the letters, and the storm needs more than the
loop's one core. So run a keeper for every 20,000 workers or so. On a small cluster the
cost is in waking up: a real keeper took 70 millicores for 300 workers.
