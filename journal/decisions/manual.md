# A manual that people can read

**Problem.** The README had 5,100 words, of which 3,700 were known issues in terms that it never defined. A new user could not tell which applied.
The runbook had 6,700 words, and mixed what to do at night with backups and upgrades. Each fix had added its exception to the sentence that it concerned.

**Decision.** The README has about 800 words. There is one page for each task, one for whoever is on call, and one for the open bugs, each by its symptom.
User pages use twelve defined terms, and the code's other names stay in the architecture and the internals. Old runs moved here.

These options were only reasoned about:

| question | chosen | rejected, and why |
|---|---|---|
| What do the procedures show? | One cluster of five like machines, with tokens and TLS | The example of 28 machines, which nobody could follow with five. |
| Do bugs keep their IDs? | Yes, since tests and this journal name them | Titles alone. The test that keeps the list whole would have nothing to match. |
| How are links checked? | A short test with regular expressions | A Markdown parser. It would be the module's only use of one, and the pages have only inline links. |

The manual as a whole is not much shorter. It has about 36,000 words, and the longest page, which lists the bugs, has 3,100.

**What was run.** Five machines ran in network namespaces on two cores, with the manual's cluster file, paths, token files and TLS. We followed the pages to deploy them, replace a disk and a machine,
restore a backup, recover from three lost disks, go back to those disks, upgrade from `cb00b65`, and go back to that release. The examples for a single machine were run too.
The systemd unit, and the pages on PostgreSQL and AWS, were not.

**What that found.**

- `mayfly delete --help` still said that `up` makes a deleted route again.
- We took the limit of 260 workers a core to hold with TLS. With 50 routes, or 128 workers a core, those five machines were ready 9 s after `init` without TLS, and 47 s with it (one run each).
  Two such clusters of 20 routes, side by side on the same cores, were not ready after 80 s, and one of them ran `cb00b65`. Their mailbox servers logged abandoned TLS handshakes throughout.
  We suspect that workers give up a slow handshake and begin another, but have not traced it.
