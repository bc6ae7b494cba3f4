# An attack on joining and leaving

Someone who wrote none of [the list of machines](machines-in-the-catalog.md) read its code for holes, and staged each suspicion on real processes.
Each machine was a network namespace with a host name, TLS and both tokens. Four clients made some 30 calls a second on three routes. Half asked for a seat that was sold already, and all were asked for again at the end.
A power cut here is a kill of every process. It drops no unsynced data.

## Seats that were sold twice

The list goes back in time with its data folder. All five seeds were put back to copies, while a sixth machine with a gateway stayed up and knew better. A cluster file would have had the shards ask it. The old list did not.

| when the copies were taken, the sixth | sold twice in 15 s | with the mend |
|---|--:|--:|
| was marked dead | 47 | 0 |
| was not yet in the cluster file | 47 | 0 |
| had yet to come by `--join` | 75 | 0 |

| option | verdict |
|---|---|
| Shards ask the dead too | It covers only the first row, and every restart would wait for them again. |
| Seeds ask the dead and their file's machines for a newer list, before they start the cluster | Taken. It mends the first two rows. |
| A seed takes the list of any machine that calls with a newer one | Taken, if that list gives no shard to another host. A hand-made copy's list does, so copies stay out. Running seeds also call the dead, which narrows J1. |
| Only that, and a restart of the shards | Our first mend. It still sold 35 seats twice. Three old disks had counted under a new boot by then, so the witness looked like a copy. |
| Seeds also listen for 0.6 s before they start the cluster, and machines call absent seeds every 0.2 s | Taken. A full restart is up to 0.6 s slower. |

A machine that the old list lacks, and that cannot call within that time, is still missed. That is a case of N1.

## Clusters that stopped

- **The first machine to join a single one ended every worker for good.** A clock needed two others to agree with it. Without workers there was no catalog, so no third machine could join. With fewer than three seeds, a clock that none contradicts is now believed.
- **A change of the file from addresses to names worked until the next restart.** Each machine answered under its old address too, so the catalog never took the change. A question now names the host that it is for.
- **A replacement that joined without `--machine` was listed twice,** and answered for the dead seed. It is now refused, and told the name.
- **A backup could not be restored on the machines that it came from,** once one had gained a shard. No order of the file gave the same numbers. The backup now says which machine has which.
- **A start without `--cluster` spoiled the folder.** The machine ran alone, on empty disks for the others' shards. `cb00b65` does that too. It is now refused.

These were found by reading, and have only unit tests:

- A joined machine refused to restart if anything else answered at its `--join`, and forgot its secret's path if `--secret-file` was left out.
- An edit of some machines' roles in an old file brought back one that had been drained.
- An edit that was still waiting in one seed's file passed to other machines as the catalog's word.

## What held

No answer was wrong in any of these, each run once.

- Three joins at once, killed six times at growing delays. A copy of a joined folder on another machine.
- Drained machines that came back older, then empty, and then older again.
- Two seeds of seven machines cut off until they were healed, a power cut on each side, and their return.
- All five first seeds, back from copies that were older than any machine that is left.
- A restart, a join and a replacement while three seeds were down, and then a drain and a restore in place.
- Nine power cuts just after records had moved, while all five seeds were drained, each time with an old list on four machines of ten.
- Six machines' folders put back among thirteen machines, after a seed had been replaced. The routes stopped.
- Five machines that `cb00b65` wrote, upgraded, healed, cut and drained.
- Over 30 mistakes in `up --join`, `drain` and `machines`. A name that does not resolve or is a running machine's, another `--base-port`, `--tls=false` and a `--ca` with no certificate are now refused at once.
  A name at which the seeds cannot reach the machine is still only logged, after 3 s, since a firewall may yet be opened.
