# A manifest marks text that a spreadsheet would not leave alone

**Problem.** A customer chooses the bytes of `customer` and `details`, and a clerk opens the manifest in a spreadsheet. That runs `=HYPERLINK(…)`, and turns `007` into 7 and `May 5` into a date. CSV's quotes change none of it.

| option | |
|---|---|
| Mark only what begins with `=`, `+`, `-`, `@`, a tab or a return | Stops formulas, but a customer's number still loses its zeros. |
| Write each cell as `="…"` | Looks clean in a spreadsheet, but every cell is then a formula, and other readers get rubbish. |
| Mark every cell | Simple, but the mark shows, so every name would have one. |
| **Put `'` before whatever does not begin with a letter, truth values, and dates that begin with a month** | Chosen. Ordinary names stay as they are, and to drop one mark in each place always gives the text back. |

Seats are joined by `+`, since `12,13` and `1 200` are numbers in some countries. There is no byte-order mark, which would spoil the first column's name for scripts.

**Not tried.** No spreadsheet was run. The words for truth are English ones. [Months](../bugs/k276-a-month-in-another-language.md) are known by their shape. A spreadsheet that splits at semicolons makes other cells than ours, which [hold no formula either](../bugs/yd1-a-formula-after-a-semicolon.md).
