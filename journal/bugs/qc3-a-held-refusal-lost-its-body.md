# QC3. In a flood, a held refusal could lose its body

**Showed** as thousands of failed tries in floods, and an admitted p99 of up to 22 s, half an hour after [refusals were made cheaper](../decisions/flood.md#refusing-at-the-door). No release had it, and no answer was wrong.

**Cause.** A shelved answer that has room goes without a stream. If its own headers filled what may wait to be written, its body was left for later, and nothing kept it. The client then gave up the whole connection.

**Fix.** An answer that has been found to have room goes whole.

**Test.** `h2.TestEveryShelvedAnswerHasItsBody`.
