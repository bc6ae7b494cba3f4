# The old bugs' scripts

The model testers of earlier releases left 149 scripts, each of which stages one find on real processes. A model tester who wrote none of the code ran each once at `44c7e9f0`, on two cores of its own, beside [the closing check](closing-check.md). **145 show no bug.**

| script | outcome | cause |
|---|---|---|
| RE2 | It fails: no write in 40 s, and nothing lost. | The product. That is [L3](../../docs/limitations.md#routes-that-stop) on five machines, which wait by design. |
| [XF10](../bugs/xf10-a-restored-table-with-skew.md) | It fails: the route serves, but 3 of 1,033 holds are missing. | The product, within what the manual allows, as [below](#xf10-fails-about-one-run-in-six). |
| [ST7](../bugs/st7-a-failover-behind-a-proxy-was-late.md) | It cannot run. | The staging. Its URL is refused since TB2. |
| [XA6](../bugs/xa6-rows-that-vanish-from-postgresql.md) | It cannot run. | The staging. No page has only the route's rows, since each transaction stores a mark. |

At `0c0d2cb5`, 146 had shown no bug: XF10 passed that time.
No script starts a restore beside a running original, so none needs `--trial`.

## Restaged

[old-bugs-scripts.patch](old-bugs-scripts.patch) has the three changes. Another model checked them, and found them as strict. Each still finds its bug in a release that has it.

| script | change | an earlier release | `44c7e9f0` |
|---|---|---|---|
| ST7 | The URL lists the standby too. That address refuses new connections from the failover on, so the proxy is still the only way. | 0.2.0: a hold after 25.5 s | 3.9 s, of 5 allowed |
| XA6 | The page may also have the shard's marks, and nothing else. | 0.2.0: the seat is sold twice | Five times of five the route waits, and the sale comes back. |
| RE2 | Six machines, in place of five. | 0.3.0: the routes wait for the dead machine | Every route writes after 3.9 s, of 5 allowed. |

Each had also passed once at `2f08e488`, as a trial of the staging.

## XF10 fails about one run in six

The script copies a DynamoDB table under load, with its heads 0.4 s later than its rows, and demands every hold that was answered before the earlier moment.
Since [TK1](../bugs/tk1-old-writes-only-in-the-head.md), [the manual](../../docs/operate/aws.md#restoring-a-table) says that such a restore may lack the last two seconds before the copy.

The script does not print which holds are missing, so the three above cannot be dated, nor one of 763 in a trial at `2f08e488`. A copy that prints their age, and is otherwise the same, was run to find the cause:

| build | runs | runs that lack holds | the oldest missing hold, before the copy |
|---|--:|--:|--:|
| 0.3.0 | 20 | 3 | 6 ms |
| `2f08e488` | 12 | 2 | 4 ms |
| `44c7e9f0` | 36 | 6 | 5 ms |

None lacked more than three. So this is no regression, and the script asks for more than the manual promises. It was not changed, and counts as failed.
