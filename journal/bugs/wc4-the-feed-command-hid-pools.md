# WC4. `mayfly feed` left out what a booking takes of the pools

**Showed.** A lorry's hold was printed as a hold of nothing, and an amendment of its lane as the same line again. `--json` had it all.

**Found by** a model tester, who used the unreleased 0.4.0 as a newcomer would.

**Cause.** The command described a booking by code of its own, which knew only seats.

**Fix.** It uses the words of the other commands.

**Test.** `TestTheFeedCommand` in `e2e`.
