# XF2. With `bytea_output = 'escape'`, `up` served once and never started again

A model tester found that the second start failed with "invalid hex format".

**Cause.** A view of a database gets its results as text, and the driver reads bytes only in hex.

**Fix.** Every session sets `bytea_output = hex`. That costs nothing.

**Test.** `postgres.TestAViewReadsWhateverTheServersFormatOfBytes`.
