# BL4. Open feeds kept the room that appends need

**Found by** a model tester.

**Showed.** 1,024 parts with 311 kB of positions each had an idle gateway refuse appends to streams.

**Cause.** A body counted until its handler returned, and a feed's runs for days.

**Fix.** A feed lets go of its body once it has read it.

**Cost.** None.

**Test.** `gateway.TestAnOpenFeedKeepsNoRoomForItsBody`.
