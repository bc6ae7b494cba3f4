# TC10. One bad entry made `accept-loss` give up a whole snapshot

**Found by** a model tester, on real processes. A route's last record had 200 holds in its snapshot, and one flipped bit in a later entry. The route started again empty.

**Cause.** A survey took a record whole or not at all.

**Fix.** Of a damaged record it now offers the *remnant*: the newest snapshot, and the entries after that up to the damage. That counts only if it beats every whole log. The dry run words it differently, since the manual has an operator wait for `It goes on from` when a disk may only be misread.

**Cost.** A survey reads a damaged record a third time.

**Test.** `TestAnAcceptedLossKeepsWhatComesBeforeTheDamage`.
