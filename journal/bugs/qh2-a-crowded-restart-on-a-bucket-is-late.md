# QH2. A cluster on a bucket came back late from a restart, on crowded cores

**Open, and not traced.**

**Found by** `mayfly chaos --routes 10 --rate 100 --faults kill-everything`, with versitygw on the same twelve cores and a load average near 200.

**Showed.** Every route wrote again after 4.9 and 5.1 s, where 5 s is the limit. On disks it took 1.3 s, and on quiet cores 1.2 and 1.7 s. No answer was wrong.

**Suspects.** A start reads one shard's recent log to see that it is idle, and the shard then reads it again. It waits 2.5 s if the shard has counted further than the machine remembers. The check of the server's conditions runs beside the takeovers.
