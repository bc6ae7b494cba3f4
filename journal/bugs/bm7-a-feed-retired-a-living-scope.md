# BM7. The feed said `retired` twice, and first while the scope lived

**Found by** a model tester.

**Showed.** A timer retired a scope that had a message under way.

**Cause.** The machine was to say which command retires, and cannot know that it has been put off until the last reply.

**Fix.** The driver alone says so, after the items of the command at which it took effect. That covers a last `Replied` that notes an item too, and one that 0.4.0 logged though it broke a limit.

**Cost.** `Item.Retired` is ignored.

**Test.** `rsm.TestAFeedTellsOfARetirementOnceAndWhenItTakesEffect`.
