# Readers are told how far they have read, and in which lineage

**The problem.** Five bugs had one root ([BE1, BE6, BE12](../bugs/be1-the-log-ended-early.md), [BE5, BE9](../bugs/be9-a-long-run-stopped-the-log.md)). The log leaves decisions out, and its readers drew conclusions from the entries alone.
Two promises bound the fix: a page is empty only at the log's end, and each event is an entry.

**Chosen.** A page has `next`, `Mayfly-Index` and `Mayfly-Lineage`. A stream has the lineage, and a comment after a page that ends with something left out. A refusal has `next` if its call got on. A reader asks from `next`, and never from its last entry.

| option | why not |
|---|---|
| List the refused legs | A restore leaves such runs too, and users' readers would get new kinds of entry. |
| Empty pages with a `next` | Every reader that follows the manual would end there. |
| An event with only an `id` | A browser would resume by itself. But a simple parser takes it for an entry with no data, and all of them skip comments. |
| The leader skips what is left out | Only the gateway knows what that is. The leader must still read it all, so some longer run fails the same way: it gains a factor, and bounds nothing. |
| No pacing for what is left out | It is the pacing that keeps exports from customers' way. |
| The lineage alone | Every reader would stop at a restore that undid none of its entries. And a single machine that is started on an old copy of its folder keeps its lineage, which the old check noticed. So the last entry is still asked for, by a call of its own. |
| That entry at the head of each page, as before | It saves the call. But a page that begins there may never get past the run behind it. |

None of the losers was built. The library's pages went from 1,000 decisions to 2,000, so that an export takes as many round trips as before.
