# SM4. A close with a stale `If-Match` succeeded on a closed stream

**Found by** a model tester, on real processes. Two writers closed a stream at one offset, one of them with an append, and both got 204.

**Cause.** Any close of a closed stream counted as a repeat, before its conditions were looked at.

**Fix.** Such a close is an append of nothing, and every append passes one list of cases, which [the manual](../../docs/build/streams.md#appending-once) gives. A stale epoch comes first even for a repeat, as the protocol has it.

**Cost.** A repeated close with `If-Match` or `Stream-Seq`, and no key or producer, is refused as any such repeat is. Version 1's order stays in the code, to replay its logs.

**Tests.** `TestEveryCombinationOfConditionsMatchesAModel` makes 504 kinds of append after each of six pasts.
