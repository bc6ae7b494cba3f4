# Why was that call slow?

## The problem

A histogram showed that some calls were slow. Nothing said which, or whether the store, an election or a busy worker was the cause.

## Options

These were weighed by reasoning. Only the last was built.

| option | why not |
|---|---|
| Traces, with a span at each hop | Allocations in every process, and a collector to run. Sampling misses the one call that is asked about. |
| Only what the gateway sees | All but a fraction of a millisecond would be one stage, "the route". |
| The leader adds three spans to its reply, and the courier works out the rest | |

The leader kept a set of waiting requests already. That now holds their times of arrival. The courier knew when a call began and when it passed its gate, and now also when it heard of the term.
Each clock measures only its own spans, so `mail` is what is left, and skew does not matter. A reply grows by three or four bytes.

The stages are not in `state.Outcome`, which the leader holds for every write and a retry must repeat exactly. The gateway asks the courier for them within the call's callback.

## Cost

`BenchmarkAccount` makes the ID and the header, and counts the call for its route, in 116 ns with no allocation, on a busy AMD EPYC VM. An answer grows by about 120 bytes.
`BenchmarkServe`, the whole gateway, had 13 allocations a call both before and after. It took 30 to 32 µs before and 27 to 33 after, so the change is within its noise.
The headers point into the reply's own buffer. Only bookings that go through `net/http` allocate for them.

A route's counts are two periods of ten seconds under a mutex, and are turned over by the calls themselves. So an idle gateway does nothing for them.

## What it cannot tell

- A worker that is paused before it reads a letter looks like slow mail.
- Appends share commands, and a call on a stream may take several. They have only a total.
- When an answer is the first news of a new term, the leader's spans overlap the election. They are taken out of it, or the stages would add up to more than the total.
