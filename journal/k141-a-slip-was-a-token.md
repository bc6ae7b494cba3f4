# K141. A slip in a token file became a token with every right

**Showed.** A title, a stray `w`, a file cut short, `//SECRET`, and the last digit of a wrapped line each read the log, with no complaint.

**Found by** a reading of the manual, which admitted it. A model tester showed it.

**Cause.** Any lone word was a token, unless it was on a short list of headings.

**Fix.** In a file of several tokens, a lone word must pass for one of that file's secrets, and must not lie where the end of a wrapped line would. Otherwise the file is refused, with the line's number and the reason. [The manual](../docs/operate/secure.md#give-a-token-fewer-rights) has the rules.

| option | why not |
|---|---|
| Refuse all lone secrets beside others | It refuses the manual's own example, and its way to rotate a token. |
| A least length alone | A 64-digit secret that is wrapped early leaves a long rest. |
| Skip the doubtful line, and take the others | The first half of a wrapped secret, however short, would be a token. |

**Cost.** Some files that worked must name a token, with `allow=all`. A file whose real secrets are as short as a title, such as `shop-2027`, still cannot be told from one with that title. A file of one word is still one token.

**Test.** `auth.TestASlipInATokenFileGrantsNothing`, which wraps a secret at each of its 63 places.
