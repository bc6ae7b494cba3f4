# The way out of a full disk needs no room

**The problem.** A store frees garbage by copying what lives beside it. Stores that share a disk all planned with the same free room, and none finished ([BL1](../bugs/bl1-own-writes-filled-a-disk-for-good.md)).

| option | |
|---|---|
| The shards of a disk take turns | They need a lock, and share no file. The cheapest drain may still need 24 MB. Not built. |
| A drain allocates its room first | It ends the race, but none may fit. Not built. |
| Each shard keeps a file to drain into | That is 24 MB a shard, on disks that may have 64. Not built. |
| A mark that rises with the rate of writes | Built twice, and dropped: see below. |
| **Punch holes in the garbage** | Chosen. It works with nothing free, whoever else uses the disk. |

A blob file counts its holds by the page, so its holes cost nothing to find. A log file's take a search of the indexes, and wait until the disk is full. Garbage in runs under 48 kB still needs a drain. That goes in the order of the file, a step of an eighth of the room at most, and what it leaves behind is punched too. Drains and checkpoints have half a megabyte that no term or claim may take.

**The runs** were the tester's: 200 s of 128 producers on six busy cores, with a kill of all workers whenever under 12 MB were free. There was one of each, so small differences mean nothing. The unchanged programs stayed down in 3 of the tester's 5.

| | of 20 spans of 10 s, those with under 12 MB | least free | came back |
|---|--:|--:|---|
| Holes, and a mark of the last ten seconds' writes | 8 | 1.9 MB | yes |
| Holes, and that mark remembered for two minutes | 5 | 2.2 MB | yes |
| **Holes, the old mark, and nodes that tell at once** | 0 | 24 MB | yes |

**The wrong guess** was that the mark is too low. A flood that is refused waits, so any mark that fades is met by all of it at once. What mattered was the second that the news took to reach a leader.
The margin is still thin. To make it sure, a shard's answers would have to say how much room there is, and leaders admit bytes against that.
