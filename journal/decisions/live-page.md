# The live page tells an operator what is wrong

With a machine dead, the page said "All 11 routes serving" in green. That was true, and it was the page's only verdict. Its "Book seats" also wrote to a real ledger, for good, at one click.

| question | chosen | rejected |
|---|---|---|
| When is it green? | Only while every machine and every disk in use answers. Otherwise it is amber, and names them | Red for a dead machine. Among a thousand one is always dead, so red would come to mean nothing |
| Where do causes come from? | `/v1/outage`, as for `mayfly status`, and only while something is down, since it asks every server | Rules of the page's own, which would drift from the command's |
| A thousand machines | A dot each, and cards for the ten worst off | A table, in which the dead one is below the fold |
| What is a real cluster? | Any that was started without `--demo` | One with a token or a cluster file. A single machine on loopback can hold real bookings too |
| Sleepers | A count, and any one by its name | A dot each, which is 6 MB a second for 100,000 |

A seat map is read twice a second, so the page would have kept whichever route it showed awake. Where routes can sleep, it reads seats only when asked.

On seven machines as processes, with 2,000 routes, sharing two busy cores while a dead one's records moved, a pulse took 0.8 s and 240 kB. The page named that machine, and showed each route turn green as it was healed.
