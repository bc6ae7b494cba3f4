# WC1. `mayfly feed --after` refused a file as Windows saves it

**Showed.** A right file with a byte-order mark, or in UTF-16, was "not of the form" that it had. No refusal said what was wrong.

**Found by** a model tester, who used the unreleased 0.4.0 as a newcomer would.

**Cause.** It was the one file from users that was not read by `text.ReadFile`.

**Fix.** It is now, and a refusal has the JSON reader's reason.

**Test.** `TestTheFeedCommand` in `e2e`.
