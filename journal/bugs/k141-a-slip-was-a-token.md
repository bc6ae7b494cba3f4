# K141. A slip in a token file became a token with every right

**Showed.** A title, a stray `w`, a file cut short, `//SECRET`, and the last digit of a wrapped line each read the log, with no complaint.

**Found by** a reading of the manual, which admitted it. A model tester showed it.

**Cause.** Any lone word was a token, unless it was on a short list of headings.

**Fix.** A lone word must be what the manual's command makes, which is 64 hexadecimal digits, and must not lie where the end of a wrapped line would. Otherwise the file is refused, with the line's number and the reason. [The manual](../../docs/operate/secure.md#give-a-token-fewer-rights) has the rules.

| option | why not |
|---|---|
| Refuse what looks like a heading, or is shorter than the file's secrets | This was the first fix. Among short secrets, `shop-2027` still had every right. |
| Refuse all lone secrets beside others | It refuses the manual's own example, and its way to rotate a token. |
| A least length alone | A title can be long, and a secret that is wrapped early leaves a long rest. |
| Skip the doubtful line, and take the others | The first half of a wrapped secret, however short, would be a token. |

A file that has one word and nothing else is still one token, as `MAYFLY_TOKEN` is. That is how secrets are mounted, and how callers keep theirs.
A secret of 128 digits that is wrapped exactly in half gives the very file that a rotation does, so it cannot be refused. Its holder is then shut out, and nobody else knows either half.

**Cost.** Some files that worked must name a token, with `allow=all`.

**Tests.** `auth.TestATitleAmongShortSecretsGrantsNothing`, and `auth.TestASlipInATokenFileGrantsNothing`, which wraps a secret at each of its 63 places.
