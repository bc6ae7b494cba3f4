# What ends a feed's page, and what a position may say

## The problem

Six bugs had one cause: a page ended only by what it sent, and a position lay only between commands. See [BD3](../bugs/bd3-a-cancellation-stopped-the-feed.md), [BM2](../bugs/bm2-a-page-did-not-count-what-it-read.md), [BM9](../bugs/bm9-a-new-consumer-got-sales-refused.md) and [BD6](../bugs/bd6-a-slow-consumer-never-passed-a-cancellation.md).
Rejected options were not built, unless they have numbers.

## One budget

A page is full at 2,500 steps, 10,000 rows, 8 MiB read or 4 MiB pinned, or at its size. The transaction counts the last three.

- What the first step costs is left out. A machine that reads much before its first item would otherwise get one item a page.
- Blocks count only once a try has missed. A warm leader pins nothing, and would have sent a fifth as many small bookings in a page.
- A view and the changes beside it each have a budget, so that neither starves the other.

| where a page ends inside a machine's scan | why not, or why |
|---|---|
| The driver stops `tx.Scan`, and goes on from that row | A row's key need not be an item's. The machine would also take the stop for the scope's end. |
| The ledger stores which bookings a cancellation has ended | A write for each, under a new version, and no help with old history. |
| **The machine yields `Skipped`** | Chosen. One that does not is as it was, and fails only at 32 MiB. |

## Customers first

A budget alone leaves sixteen pages of 4 MiB in the allowance that customers are judged by. So pages fetch at the priority of merges, and their pins are counted apart.
On a cold route of 120,000 bookings, refusals went from 115 in 331 to none in 366, and the consumer from about 4,000 bookings a second to 2,200.
A page that is refused midway wastes what it has fetched, so none begins above half of the limit.

## Upgrades and divergences

| option | why not, or why |
|---|---|
| Reset each position from before an upgrade | Every consumer would be reset by most releases, since the ledger is raised by itself. |
| A version in each note | A byte for each command, for ever. |
| Rows in the tree | A pushed page may not wait for a fetch. |
| A count of divergences in each position and page | A change to both formats, and an empty page from a group client has no room for it. |
| **Indexes in the manifest** | Chosen. A divergence then looks like a trim, which every part already handles. |

## Wrong guesses

- Positions amid a command's items were not enough. A resumed consumer first scanned a retired scope for what was due, and then asked for those by name, so short calls never got past that scan. It is now one walk, with positions.
- With large pages, the latest of a rush's expiries still took 4.1 s, and four lanes did not change that. A look took only 0.1 s. One was cut back to the stale time of its first page.
