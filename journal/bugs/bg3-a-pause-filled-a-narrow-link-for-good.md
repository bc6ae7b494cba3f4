# BG3. After a pause of the bucket, the shards filled a narrow link for good

**Found by** a model tester, with 200 holds a second on 100 Mbit/s, and a pause of 5 s.

**Showed.** No hold was decided afterwards, in some runs even once the customers had left.

**Cause.** Each of 16 slots under way repeated a tail of 2 MB, and had 5 s for it. None ended in time, and only one that ends shortens the tail.

**Fix.** The slots under way have an allowance of bytes, which falls to 128 KB once one takes over 250 ms. One slot always fits, so a full link carries each byte once. Requests are timed as in [BG6](bg6-a-restart-never-ended-on-a-narrow-link.md). See [the decision](../decisions/narrow-links-to-a-bucket.md).

**Cost.** After a slow PUT, a shard with long tails overlaps fewer slots until the allowance has grown again, which takes some dozens of them.

**Test.** `bucket.TestANarrowLinkRecoversFromAPause`.
