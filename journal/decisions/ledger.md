# One value for a sailing's seats

A store read takes 10 ms at the median and 80 at p99, and blocks the commands behind it. So what matters about the
ledger's layout is how many *rounds* of reads a cold command needs.

| layout | rounds, cold | why not |
|---|---|---|
| a key for each seat | 1 for a hold of named seats; a scan for `count` or a map; 2 to sell | half of all calls are reads, and a map would touch every seat |
| bitmaps, and a queue of expiries under other keys | 2 or more | which holds have expired is known only after the first |
| **bitmaps and sorted expiries in one value** | **1** | each change copies the value |

The losers were ruled out by that count, and not built. The winner's value is two bits a seat and eight bytes a held seat.
Expiry is a search of that list when the value is read, so it needs no timer and no entry. A refusal copies nothing.

Its worst case is 5,000 seats with 4,990 of them held singly, a value of 41 kB. On a busy 32-core AMD EPYC VM,
`go test ./ferrybook/ledger -run none -bench OnSale -cpu 1` gave 0.28 µs for a refused hold, and 12 µs for a hold or a sale (26 to
28 µs with `-cpu 32`). A sale is mostly refusals, but even 20,000 successes a second would be a quarter of a core.

Answers are kept for as long as their sailing, and again in the log. A hold's is one byte, or that and its seats, since
the gateway can work out the rest from the command, its index and its time. A sale's has to repeat the booking, and does
so by quoting its hold ([table-bytes.md](table-bytes.md)).
