# O3. With too many workers for the cores nothing ever served, and memory grew

**Showed.** 300 routes with one node a worker, on three cores: no route served in 90 s, and memory passed 8 GB.

**Found by** the first search of `52f117e`.

**Cause.** Nothing limited the workers. Once the servers are starved, the workers' dials and probes time out and are repeated, and those take all the cores.

**Fix.** A machine takes on 260 workers for each core, and one for every 4 MB, unless `--max-workers` says otherwise. A lone machine refuses `--routes`, or a new route, that would need more, and names
`--nodes-per-worker`. Every machine's launchers run at most a fifth more than the limit, and log an error when they refuse.

On three cores 1,005 workers were founded in 13 s, and 1,225 thrashed. Held to 937 of 1,505, the machine kept to 2.3 GB and answered.

**Cost.** Between 260 and about 335 workers a core, a cluster that could have run now needs the flag. Of several machines none knows the others' size, so routes are not refused there: those beyond
the launchers' room wait. At first, when we founded far too many at once, none served ([O11](o11-no-room-for-all.md)).

**Test.** `e2e.TestAMachineRefusesRoutesWhoseWorkersItCannotRun`, `cluster.TestUpRefusesOnlyWhatTheMachineCannotRun`, `cluster.TestAMachinesLaunchersShareItsCapacity`.
