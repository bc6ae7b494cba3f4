# K121. One call that hung or ended its worker kept its whole group down (partly open)

**Found by** a model reading the manual, which admitted it. In the simulator, one such call ended leader after leader, and no other write was answered.

**Cause.** A courier sent each new leader all that the last had not answered. Likewise, each new leader fired the timers that were due.

**Fix for calls.** A process that has ended can report nothing, so [the courier](../../internal/groupclient/suspects.go) infers it. A call that has outlasted two leaders waits until the next has answered something else. Such suspects are tried together, and then by halves. One that is tried alone, and that the lost leader [had named](../decisions/naming-a-fatal-call.md), waits for 0.9 s, then 7 and 60, each with up to half as much again. It is known by its scope and body, so a new ID does not help it. Its caller gets a timeout, and never a failure.

**Fix for timers.** A leader that finds a timer overdue first commits an entry without it. Its successors [count those entries](../../internal/node/rsm/fatal.go) as they replay. After two they fire one timer at a time, and after three they put the first off, as if it had panicked. No format changes.

**What failed.** Halving the calls, and not the different commands, never parted a suspect from a command that many callers sent. And two couriers began their trials together, so one's harmless call was barred for the other's. Jitter and another probe only made that rare, and naming has taken their place.

| other option | why not |
|---|---|
| Run the machine on a goroutine that can be abandoned | It does nothing for an exit, and the goroutine spins on. |
| Log each command before it is run | A second commit for every write. |

On real processes, with three routes on three cores, these were the longest gaps between other writes in 30 s, before calls were named:

| | five nodes | one node |
|---|---|---|
| a call exits | 0.5 s | 1.3 s |
| a call hangs | 2.9 s | 12.6 s |
| a timer exits | 1.0 s, and in another run 7.4 s, which we did not trace | 1.9 s |
| a timer hangs | 2.2 s | not run |

**What is left.** Each courier needs three or more workers' deaths to find each call. So many different ones still keep a group down. A worker that hangs takes about 3 s to replace, which groups of one node must wait for each time.

**Cost.** A call that has outlasted two leaders waits for one more read, and a timer that has outlasted one waits for one more commit. A harmless timer can be delayed like a fatal one, if leaders keep dying just as they get it.

**Tests.** `sim.TestACallThatHangsOrEndsItsWorkerStopsNoOther` and `sim.TestATimerThatHangsOrEndsItsWorkerStopsNoCall`. `sim.TestManyDifferentCallsThatHangStopNoOther` is expected to fail.
