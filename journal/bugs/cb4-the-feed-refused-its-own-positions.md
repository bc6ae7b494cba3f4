# CB4. After a reboot, the feed refused its own positions

**Found by** a model tester.

**Showed.** A single machine was off while 250 holds were due on each of 620 routes. Positions then had 28 KB each, and the consumer's next call got 413 for good.

**Cause.** A position listed up to 256 holds that had been put off, and nothing bounded the bytes, or their sum over the routes.

**Fix.** Since [K262](k262-many-put-off-holds-reset-a-consumer.md), such a position as a rule lists none. One that does has its route's share of half a body, and beyond that stands for a reset. It also keeps only 32 bytes of the least key that is due.

**Cost.** With many routes, fewer than 256 holds can cause that reset.

**Test.** `gateway.TestAllOfAConsumersPositionsFitABody`.

**Also.** Another tester saw a gateway log `unreadable answer` once, soon after some holds had expired. It did not repeat, and a reading found no cause. It may not have been a feed's.
Such an answer stopped a route for the rest of the call. The follower now goes back to its last position, and the log names the feed, the index and the kind of item. See `gateway.TestAFeedGoesOnAfterAnAnswerThatItCouldNotRead`.
