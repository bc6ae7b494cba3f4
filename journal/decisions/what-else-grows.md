# What else grows with the machines

The largest cost of many machines was that each shard asked them all. This entry has the benchmark, and the smaller things that it found.

## The benchmark

`mayfly bench --machines N` runs each machine as an `up` on a loopback address. Three choices were open.

| question | chosen | rejected, and why |
|---|---|---|
| How are machines kept apart? | A random range of `127.0.0.0/8`, and a process group each that dies with the benchmark | Network and PID namespaces, which need root or a kernel that lets users have them. |
| Where does the cost come from? | `/proc`, by process group | `/v1/totals`. It cannot see a machine that hangs, and asking 1,000 machines every 5 s is itself a load. It is still asked for the counters, once a phase. |
| Where is the data? | `/dev/shm` | One disk, which would take a thousand machines' syncs in turn. The store's injected delay stays. **So no figure here includes a real sync.** |

With `--admin`, a silent machine used to void all of a phase's cost. The figures are now kept, and name what they leave out.
Older builds cannot stream a log, so comparisons with them run with `--follow=false` on both sides.

## Views waited for dead machines

Some machine of a thousand is always dead, and each view waited 2 s for it. A peer whose last call timed out is now given only 50 ms more than the rest. Its call runs on, so it counts again once it answers.
Calls that change something, and `safe-to`, still wait in full. On 16 machines, with three stopped whole, in three calls each:

| call | before | after |
|---|---|---|
| `/v1/routes` | 2,015, 2,018, 2,023 ms | 2,013, 64, 71 |
| `/v1/processes` | 2,018, 2,017, 2,020 | 2,013, 71, 74 |
| `/metrics` | 2,014, 2,019, 2,015 | 2,020, 98, 101 |
| `mayfly status` | 4,035, 4,032, 4,035 | 2,078, 88, 79 |

`status` also asked every launcher, though a launcher can only be a cause of an outage that something else shows. It now asks them only then.
We rejected a background probe of every machine, which would spare the first wait too, since an unwatched cluster would pay for it.

## An idle machine

A wake-up of a Go process costs far more than the work that it does, so we removed wake-ups. Only the first was measured by itself, and it is back.

- The NATS server samples its process's time every second, in any program that links it. That is `up` and the launcher too. At 250 machines the idle launchers took 0.34 millicores each, and at 1,000 without it 0.14.
  NATS has no option for this. `63d7e145` stopped it by blanking a private variable through `go:linkname`. We took that out again: a library's private state can change in any release.
  By those figures that costs 0.2 millicores a process, or about 0.4 cores on 1,000 idle machines with an `up` and a launcher each. We did not measure it again, and the idle figures of that day lack it.
  A separate program for the mailbox server would win it back, and be one more thing to install.
- `up` asked its servers for their counters every 5 s. It now does so only while somebody has lately asked for them.
- It read the cluster file every second, and now does so every 5 ms times the machines. It also compared 4,096 lanes of two equal lists of mailbox servers at each start.
- During a founding, every machine read the catalog's five records ten times a second. Only a keeper's machine is in a hurry.

Parsing and checking a file of 1,000 machines takes 3.5 ms, so we left that. An ordinary machine's `up` and launcher have about 18 threads and 20 MB between them, at 250 machines and at 1,000.

## A founding left late shards empty

Routes are placed on the shards that are up, and never move. The founding gave all shards ten seconds, however many there were.
It now waits until none has come for ten seconds, and logs those that it did without. To wait for all would let one dead machine stop a founding.

## Gateways times mailbox servers: measured, and left

Each gateway and keeper that sends letters pings every mailbox server twice, 20 times a second, up to 1,600 pings a second. At `52f117e`, with 300 writes a second, gateways and mailbox servers took 0.59 cores with 3 of each and 1.19 with 16.
The pings account for nearly all the extra packets. The cost is bounded, at under a tenth of a core for each machine in front.

We tried a tenth of that bound. With 16 of each, packets fell from 50,800 to 37,700 a second, and those cores from 1.13 to 0.98 (one run each).
But among 27 servers, one that loses packets was still in use after 5 s in 76 seeds of 100, where it is in 7. That is too much to give for 0.15 cores.

Reminders to idle routes leave together, one letter for each leader's worker every 3 s. They detect lost writes, so we left them too, and did not measure them apart.

## A booking that crosses a newly slow machine: measured, and left

The phase `freezes` stops a different whole machine for 0.3 s each second. On 160 machines write p99 was 22.3 ms, against 21.1 and 21.4 in the phases before it.
A booking depends on three machines, so it meets one such stop with a chance of about 3 × 0.3 / N. That is below 1% from 90 machines on. Smaller clusters would need a second gateway or leader to be tried sooner.

## Reads on quiet workers: tried, and left

On 10 to 40 machines a worker leads 40 writes a second, so frames batch nothing. A write and a read then take 20.8 letters, where `52f117e` took 11.4: four more for the round of clocks, and the rest for the read's proof.
Confirming reads from the stored terms instead took 17.8 letters, about the same cores, and raised read p99 from 21 to 35 ms.
That is why [the goals for cores are missed](../measurements/figures-up-to-0.3.0.md#more-machines). A worker's profile is mostly system calls and scheduling, with no one hot spot.
Gathering a quiet crew's leaders on one worker, and letting acknowledgments ride on later frames, [were tried later](quiet-crews.md).

## The first run of 1,000

While its host took 13 of 32 cores away, `f5e65164` fell behind and stayed so. Shards and `up` took 14 cores, and 34 leases lapsed, because each late look brought more questions.
`52f117e` had a write p50 of 112 ms with 17 cores taken. `2e3aafa7` bounds those questions.
