# XB2. A gateway that was resumed from an image of its memory confirmed holds with other customers' answers

**Found by** a model tester, as [XB1](xb1-a-resumed-leader.md) was.

**Showed.** With some calls unanswered, the gateway went back. Its next holds got 201 with the bookings of the earlier ones, and their seats stayed free.

**Cause.** A call was known by its courier's name and a counter, and both go back. So does every generator of random numbers.
The same held for the numbers of a leader's proofs, of a keeper's proof for a sleeper, and of queries to the registry, and for IDs that a client draws.

**Fix.** Each of those is now named by a random number of its own, and a call's also depends on its command. A reply counts only if it repeats that number.
The time of every turn is stirred into a loop's generator, and that of every draw into `chance.Source`. Two runs from one image part for good at the first nanosecond in which they differ.
The kernel's random bytes would not do: a virtual machine's image has their state too.

**Cost.** Eight bytes in each request and reply. The protocol changes.

**Tests.** `courier.TestAResumedCourierTakesNoAnswerToItsLaterSelf` and `loop.TestAResumedProcessDrawsOtherNumbers`.

The tester's script had always ended at its first attempt. With the fix it makes a second, and fails in its own code: it shuts down a socket that the first attempt had left shut.
With that one error ignored, all five attempts pass, as do those of [TA7](ta7-a-resumed-library-client.md).
