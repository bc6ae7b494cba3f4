# Guards that let code move

## The problem

A guard takes one safety rule out, and demands that a test notices. At `cb00b65` one list held 394 guards, which quoted
source text. Three things were wrong with that.

- An edit or a move of a quoted line failed plain `go test`, in a file far from the change.
- Each guard needed a build of its own, which took longer than most of the tests.
- The 288 guards that name a test accepted any failure of it, even in its set-up.

## The options

| option | verdict |
|---|---|
| Quotations, in one list for each area (`6fc0b0a`) | Built. Fewer conflicts, but as brittle and as slow. |
| A switch in the released code, as failpoints have | Not built. A released program could then be told to drop its fence. |
| A marker whose condition becomes `!off && condition` | Not built. It serves conditions and skipped statements, but many guards replace a value or add code, and a switch on a value needs its type. |
| A marker, and a switch that runs a changed copy of the whole function | **Chosen** (`d06f79e`). It needs no types, and takes any edit, so no quotation is left in the lists. |

[doc.go](../../internal/verify/sim/guards/doc.go) gives the four forms of a marker. One of them still repeats a part of the next line,
where whoever edits that line sees it. The cost is a comment line above each rule, and some are hard to read.

## Both forms agree

A script converted the lists, and about forty guards were restated one by one. Both forms then ran on the source of `3df2a0e`.

| one run each, on six cores | caught | time |
|---|--:|--:|
| quotations | 394 of 394 | 876 s |
| markers | 394 of 394 | 124 s, and 416 s of CPU |

The first time overstates the gain: that run had the lowest priority, and shared its cores with the second and with other tests.
In its first minute and a half, nearly alone, it did 74 guards, which would make about eight minutes for all.

Each of the 288 tests showed the same symptom in both forms. Of the 106 guards that a story, a bound or the seeds catch, 103 gave
the same objection word for word. The other three are hunts on four threads, in which the same check objected at another moment.

The markers were merged into code in which provisioning had just been rewritten. So 17 of its guards were compared, but not carried over as they were.

## Symptoms

A guard that names a test now gives a regular expression for what the test must say. All 288 failures were read, and for the 20 least clear
the test's source too. **None was a build failure, a panic or a failure of set-up**, against our expectation. Some show a loss of
service and not of safety, such as a route that never rejoins. A few match a message that says little, such as `got <nil>`.

The check paid at once: the new guard `registry-reads-the-catalog` failed its test before the test had reached the harm.

A symptom taken from one run can hold an accident. Two named whichever case came first, five quoted the fields of a printed struct,
and two changed with the simulator's timing or the code. To find such ones, each guard with a test outside the simulator was repeated for
six seconds, up to 300 times, on busy cores. A test that takes longer ran only once in that search. Match the words that state the harm, and nothing else.

## What failed

The copy of a function first declared the parameters again. That does not compile where a parameter is named like its type, as in `sizes sizes`.
The copy is now a closure over them.

The first guards that named tests of `e2e` were not caught, since those build their own programs, which lacked the overlay.
The tests now get it in `GOFLAGS`. Such a guard takes over half a minute, so prefer a test within the package.
