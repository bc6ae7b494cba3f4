# QL1. A small disk took no write at all

**Found by** a model tester. On a tmpfs of 64 or 256 MB, 0.3.0 ran its demo. With [the mark](../decisions/full-disks.md), `up` never became ready there, and every write got 429. No release had this.

**Cause.** The mark was 272 MB however small the disk, so an empty one was past it.

**Fix.** On a disk under 576 MB, the room for work under way is half of what it has beyond 64 MB. That is less protection than a larger disk has, and more than 0.3.0 gave.
Five shards on one tmpfs were flooded with appends of 30 KB. On 400 MB, at least 85 stayed free. On 128 MB, the disk was full for a moment. Every read was answered on both.

**Test.** `diskstore.TestASmallDiskTakesDataAndStillKeepsRoom`.
