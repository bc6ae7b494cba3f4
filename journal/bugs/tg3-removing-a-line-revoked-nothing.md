# TG3. Removing a token's line left the token valid

**Found by** a model tester, on real processes. It still got 200 after 10 s.

**Cause.** K141's fix judges a lone word by the line above it. Removing that line brought the word into doubt, so the file was bad, and the last good tokens stayed.

**Fix.** A reload doubts no word that is already a token with every right. Letting a bad file revoke what it lacks would lock callers out for a slip.

**Cost.** A new process has no earlier list, so `up` still refuses such a file, and names the line. The servers log that at the reload.

**Test.** `TestRemovingALineRevokesItsTokenWhateverItsNeighbours`.
