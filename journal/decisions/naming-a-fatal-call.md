# The leader names a suspect call before it runs it

**Problem.** A group client took a call for fatal if it was tried alone and its leader was then lost. So a harmless call was barred for another client's fatal one, for a timer, or for chance: [K121](../bugs/k121-a-call-that-ends-its-worker.md) and [QM4](../bugs/qm4-a-harmless-call-is-barred.md).

**Chosen.** A suspect that is tried alone carries a flag. [The leader](../../internal/node/trial.go) tells its group client that it is about to run it, lets 5 ms pass for that letter to leave, runs it, and says that the machine has returned. Until that letter has left too, it runs no other call, timer or reply.
Only a call that stands named when its leader is lost is barred: for 0.9 s, then 7, then a minute. One that was not named waits 0.3 s each time, in case the notice was lost.
That removed the guess at whether a leader had outlived a trial, the exception for a leader that is elected again, and the waits that kept clients' trials apart.

The longest wait of another write, beside one call or timer that hangs, in the simulator:

| | runs | call: median | longest | over 5 s | timer: median | longest | over 5 s |
|---|--:|--:|--:|--:|--:|--:|--:|
| before | 150 | 4.15 s | 6.79 s | 9 | 3.92 s | 5.14 s | 4 |
| named, with other work going on beside it | 150 | 2.49 s | 3.09 s | 0 | 2.54 s | 17.0 s | 9 |
| **named, and run alone** | 300 | 2.4 s | 3.18 s | 0 | 2.5 s | 3.00 s | 0 |

The last two rows also have [the keeper's fix](../bugs/k280-tests-that-pass-by-their-seeds.md), which was not timed by itself. A fatal call at two gateways ends 8 workers in 20 s, for 11.

On real processes, one run each, with one route on two cores and a fatal call that was repeated for 30 s, the longest wait of another write was as follows. The earlier figures are [K121's](../bugs/k121-a-call-that-ends-its-worker.md), from another harness.

| | five nodes | earlier | one node | earlier |
|---|--:|--:|--:|--:|
| it exits | 0.7 s | 0.5 s | 1.6 s | 1.3 s |
| it hangs | 1.4 s | 2.9 s | 4.6 s | 12.6 s |

**What failed.** The second row. An overdue timer fires just as a new leader's first trial arrives, so it hung the worker while a harmless call stood named.

| other option | why not |
|---|---|
| The worker notes each call in memory that its launcher reads at its death, and exits when one hangs | It would cost one worker a call, for three. But Lambda has no launcher, so the search would stay beside it. A watchdog must also tell a hang from a pause, and the name must get from the launcher to every client. Not built. |
| Name every suspect, and drop the halving | Each takes 10 to 20 ms of its group. After two quick deaths a busy route may have hundreds. |
| One client at a time holds a leader's leave to try | It parts clients' trials, but not a trial from a timer or from chance. |

**Cost.** After two leaders in a row are lost, a lone suspect stops its group's other calls for 10 to 20 ms, and by up to 0.2 s more while the mail is slow. Nothing changes for any other call.

**What is left.** A call still ends two leaders before it is suspected, and one or more before it is tried alone. So many different ones keep a group down.
