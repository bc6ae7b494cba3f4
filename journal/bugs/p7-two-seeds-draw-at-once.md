# P7. After a power cut one seed started in an instance of its own

**Showed.** Once in about 35 power cuts of five machines. One seed was alone in its instance for two seconds, the other shards waited for it, and two routes wrote only after 6.3 s.

**Found by:** not recorded.

**Cause.** By reading: the second seed finds the first silent, the first then comes up and finds that nobody has drawn, and both draw. Each started its servers, and looked again only a second or more later.

**Fix.** A seed that has drawn asks the seeds once more before it starts anything. An instance is dated when it is announced, so the later of two sees the earlier, and takes that.
In that run a keeper was also slow to take its crews back, which this does not touch. The power cuts have not been repeated often enough to see the difference.

**Cost.** One more round when a stopped cluster starts, which takes a second if a seed is dead.

**Test.** `instance.TestOfTwoSeedsThatDrawAtOnceTheLaterGivesWayBeforeItStarts`.
