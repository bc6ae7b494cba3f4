# XD5. `mayfly streams` printed a writer's control characters

**Showed.** A content type with U+009B reached the operator's terminal, in the list and in an error of `mayfly append`.

**Found by** a model tester.

**Cause.** Both printed it as it was.

**Fix.** One function escapes controls, and the marks that turn text around. It serves the list, JSON output, and the errors of every command. Refusing such content types would not have covered the streams that exist. `mayfly tail` still prints a stream's bytes as they are, as `cat` does.

**Cost.** None.

**Test.** `TestAWritersTextCannotSteerTheTerminal` in `cmd/mayfly`.
