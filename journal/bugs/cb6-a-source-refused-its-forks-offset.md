# CB6. A source refused the offset of a fork that was made within an append

**Showed.** A fork with `Stream-Fork-Sub-Offset` gave out an offset in shared bytes, and its source and sibling answered 400.

**Found by** a model tester, on real processes.

**Cause.** A read took no offset within an append, but beside a long character of text.

**Fix.** It takes a relative's offset between any two bytes, or in JSON between any two messages.

**Cost.** A relative's offset whose position has been altered by hand may now be taken.

**Test.** `streamapi.TestRelativesTakeAnOffsetWithinAnAppend`.
