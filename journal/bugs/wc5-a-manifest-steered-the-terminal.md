# WC5. A customer's name could steer the terminal that showed a manifest

**Showed.** `mayfly bookings --csv`, with no redirection as in the manual, printed a name's escape sequences raw. The other forms of the list escape them.

**Found by** a model tester, who used the unreleased 0.4.0 as a newcomer would.

**Cause.** The CSV was guarded only against spreadsheets.

**Fix.** On a terminal, its text is escaped too. A file or a pipe still gets every byte, since names in Arabic or Hebrew have marks of direction that a spreadsheet needs.

**Test.** `TestAManifestCannotSteerATerminal` in `ferrybook/cli`.
