# Tidying expired holds

**The problem.** A hold expires with no write, so each call walks the lease rows that have ended since its sailing was last stored, at about 0.4 µs each. With 90,000, a route decided 25 writes a second: see [BD10](../bugs/bd10-expired-holds-were-walked-by-every-call.md). A read cannot store what it has found.

## Who stores a sweep

Only the last two were built. The rest were reasoned.

| option | why not, or what it costs |
|---|---|
| A timer for each hold | Doubles the log of a sailing whose holds are abandoned, and wakes a sleeper for each. |
| One timer, at the first row's end | Fires as often, or needs a pause that keeps a route awake while holds trickle out. |
| One timer, at the end of the 256th row | New holds may end sooner, so it must be aimed again and again. Each aim scans past the deleted rows of all that were sold. |
| A timer for every 256th hold | Any pattern in the TTLs can give them all to the long holds. |
| A refused write stores a long sweep | Chosen. It is all that holds of version 3 have. It does nothing for a sailing that is only read. |
| A timer for one hold in 256, by a hash of its name | Chosen. It needs no state and no scan. A sale stops the timer. |

With the hash, a call walks 256 rows on average, beside the 256 that a sailing may have before it sets any timer. The chance of 5,000 is three in a billion.

A plain booking takes the same allocations as before. In `BenchmarkPlain`, three runs each in turn on a busy machine, a hold took 1.17 to 1.61 µs before and 1.34 to 1.41 after. A sale took 0.77 to 0.91, and then 0.89 to 0.94.

## Rows that end behind a live one

After a leap there can be more of them than one write may delete: see [YD2](../bugs/yd2-ended-holds-behind-a-leap.md).

- **A time up to which rows count as freed** fails, since a deadline falls back once its leap is forgotten.
- **Bounds on a row's start and expiry** would need deadlines to rise with expiries. They do not, beyond a leap's `Until`.
- **Leaving them counted as taken** would have a cancellation call an expired hold released.
- **A list of their holds** is exact. Stored as differences, 100,000 fit in one value. It was chosen.

## A long directory

A search is in the order of departures, and the directory in that of names. So a page needs all of it, and a cursor cannot bound that. The route reads 4 MiB of it and says where it has stopped, and the gateway asks on and merges.
With names of 64 bytes on two cores, a search took 0.08 s among 60,000 sailings of one route, 0.4 s among 360,000, and 0.7 to 2.5 s among 480,000. After a kill of all workers, the first two of those passed the 3 s.
An index by departure would make a page cheap too. A machine has no index that spans its scopes.
