# YD1. A customer could put a formula in a manifest, after a semicolon

**Found by** a model tester, by reading. The customer `ada;=1+1;` begins with a letter, so it was printed as it is. Where a comma is the decimal sign, spreadsheets split a `.csv` at semicolons, and `=1+1` is then a cell. A line end in the text begins a row there in the same way.

| option | |
|---|---|
| Quote every cell | Such a reader finds our quotes amid its cells, where they mean nothing. |
| A first line `sep=,` | Not every spreadsheet knows it, and it spoils the header for scripts. |
| **A `'` before a formula that follows a semicolon, a tab or a line end** | Chosen. A `'` in that place is doubled, so the text can still be had back. A line of details that begins with `-` shows the mark. |

No spreadsheet was run. Such a reader still shows the wrong columns, until it is told to split at commas.

**Test.** `cli.TestAManifestHasNoFormulaWhereverItIsSplit`, with a guard. It takes over `"\t=1"`, `"\r=1"` and `"\n=1"` from `TestAManifestKeepsTextAsText`, since they now get a second mark.
