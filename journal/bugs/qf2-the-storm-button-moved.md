# QF2. The storm button forgot its first click when the page moved

**Showed.** `live.TestANewcomersFirstMinute` failed once under heavy load: the second click started no storm.

**Cause.** The button was disarmed when the pointer left it. The route's line of trouble is above it, and goes a moment after a killed worker has been replaced, which is just when the test clicks. The button then moves, and the browser sends `mouseleave` though the pointer is still. The failed run left no trace, so this is the cause that was reproduced, by moving the button between the clicks.

**Fix.** Only a loss of focus disarms it.

**Test.** `live.TestANewcomersFirstMinute` now moves the button between its clicks.
