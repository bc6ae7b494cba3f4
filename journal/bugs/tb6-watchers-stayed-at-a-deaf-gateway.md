# TB6. Go watchers stayed behind at a gateway that had lost its mail

**Showed.** They showed a held seat as free for 20 to 31 s, although they knew another gateway.

**Found by** a model tester.

**Cause.** The gateway went on sending signs of life.

**Fix.** That of [CL4](cl4-watchers-heard-a-silent-route.md).

**Cost.** The same.

**Test.** `gateway.TestAWatchShowsLifeOnlyWhileItsRouteAnswers`.
