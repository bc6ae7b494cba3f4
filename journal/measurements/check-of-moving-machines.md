# An independent check of moving machines, stops, probes and the chart

A model tester who wrote none of it ran real processes in namespaces, each machine with an address of its own. The cores were crowded (load averages of 100 to 300 on 32), so the waits are upper bounds.
Clients recorded every hold and read. No seat was given twice, no index went back, and every hold was repeated at the end and got its first answer.

| what was tried | writes | outcome |
|---|--:|---|
| Six machines trade addresses 14 times while names lag 6 s: two or three running, two paused, two restarted, or all six | 8,216 | Every route wrote within 2.3 s of the names' change. |
| A joined seed's volume is cloned block by block. The original is cut off with another seed, both still taking calls, and the clone starts. Later the original takes its name back | 2,207 | The clone was found behind, and refilled. But it should not have won: [QK2](../bugs/qk2-a-clone-waited-for-its-original.md). |
| Joined seeds move: one, two at once, one while a third seed is down, and one to the address that the other has just left | not audited | Each took 5 to 9 s. The longest gap was 1.5 s. |
| One joined seed of five moves during a power cut | 443 | **Nothing serves until an operator edits the cluster files.** The new name needs the catalog, which waits for that seed (L3). 0.3.0 could not move it at all. [The manual](../../docs/operate/machines.md#move-a-joined-machine) now has the edit, which was followed. |
| Default names on Debian, in a container that is made again, on a moved volume, and where only the contact knows the name | | Three of four failed: [QK1](../bugs/qk1-a-name-that-did-not-last.md). |
| Ten of the 15 pairs of six machines are lost, with no zones declared, as in the chart | 8,979 | The longest gaps were 1.5 to 3.1 s, also where the pair had most of the workers. |
| The chart on a real API server, scheduler and controllers, with a zone silent, deleted or missing, and with five zones | | [QK3](../bugs/qk3-a-lost-zone-kept-pods-out.md). Since the fix no zone has had three pods. |
| The code of a gateway's stop was read | | [QK4](../bugs/qk4-a-stop-cut-journeys.md). |

## The tests that were changed

All are as strict as before, but one. `charttest.TestTwoPodsAndAVolumeAreLostUnderLoad` had its fault moved later after a failure, so the first timing is now a test beside it.
Twelve runs of that, three at a time on six crowded cores, had no wrong answer. Eight passed, with gaps of 1.0 to 3.4 s. Four failed†, with gaps of 6.7 to 11.4 s, and in those the generator itself was 1.5 to 7.6 s late. In three it also ran out of connections or dropped calls, as it had in the first failure.

## The stall of `e2e.TestAClusterOfSeveralMachines`

It had once waited 60 s with a machine paused. Its log was not kept, and **the cause is not known**.

| what was tried | outcome |
|---|---|
| The test, 80 times on crowded cores | All passed. |
| 34 clusters in which other machines were frozen for 1 to 2 s too: before the pause, during it, twice, or at random | All served again, within 13 s. |
| About 50 pauses of a cluster on one core, beside 4 to 14 busy loops | Ten seats were booked within 2 s each time. |
| Foundings on one such core | One beside 12 loops was not ready after 60 s†, with no pause at all. Beside 15 to 40 loops, 20 of 26 were not ready after 25 s. Each was ready within 11 s once the loops were ended. |

So starvation alone can outlast the test's patience, and no run left anything stuck.

## Not tried

A real kubelet, a service mesh, clones or renames on PostgreSQL or above twelve machines, a clone with its memory, and a move of a machine that joined under 0.3.0.
