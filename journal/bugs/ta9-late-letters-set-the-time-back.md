# TA9. Two repeated letters to an earlier worker made a leader stamp a minute in the past

**Found by** a model tester, on real processes. It killed leaders until one drew an origin near a predecessor's, which took 20 to 90, and then repeated two old letters.

**Cause.** Only a random origin ties an echo to the worker that asked. It was drawn from 19 hours, so an old echo could pass for fresh. The origin of a crew's pulses was drawn from 12 days.

**Fix.** Both come from `mail.NewOrigin`, which draws from 140 years. A given old letter now passes about once in three billion times.

**Cost.** Two more bytes for each such time that is sent as a varint.

**Test.** `node.TestNoWorkerTakesAnothersEchoForItsOwn`.
