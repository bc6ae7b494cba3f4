# An independent attack on sleep

Someone who wrote none of [sleep](../decisions/sleep.md) read its code, and widened the [independent checker](independent-check.md) for it. No run lost a write or gave a wrong answer. Seven other bugs were found.

## What was checked

Each route has one of three habits: always busy, called just as it falls asleep, or asleep through the faults. Long polls, log watchers and seat-map watchers wait on them through other gateways. Every earlier promise is judged as before, and so are these:

- An idle route gives up its workers, and followers do not wake it.
- A sleeper answers within 2 s, or 5 s of a fault's end, and while the catalog is down.
- Its records catch up with no call, so that `safe-to` agrees within 30 s.
- A watcher sees a hold, and its expiry, with no read. Each timer fires once, with no call.
- Turning sleep on or off costs one election.
- Each answer has its own request's ID, and stages that add up. The last of a series of backups has every write, though it was killed again and again.

The new faults are rival keepers, a keeper and a gateway that miss every waking, all disks emptied or rolled back in turn as `safe-to` allows, and any old fault when all routes sleep. Those include power cuts, restores and accepted losses. Moves, drains and deaths ran with sleepers too.
Runs had 6 to 70 routes on one to nine machines, two runs at a time on three busy cores. The library client and tokens' rights were not tried.

With the proof of a sleeper's end taken out, one of three strikes gave a stale empty page, and the checker noticed.

## What it found

| bug | found by | now |
|---|---|---|
| A timer never fired if it was set while the keeper of the shifts heard only itself. | reading | All sleepers are checked when another keeper is heard again. |
| The last keeper to get `--idle-after` began 30 s before the others, who evicted its workers. A route had about 25 elections. | real processes | Keepers tell each other how long is left. |
| A record that was cut off, with no restart, never caught up. It kept names that the others had erased. | reading | A record that is behind wakes its route. |
| At full launchers, a route sat in a shift with no workers, and a call got a 504. | real processes | Mended on a lone machine, and [later on several](../bugs/a341-a-shift-with-no-workers.md). |
| Sleep before a lone machine's reboot did not count towards retention. | reading | [Mended](../bugs/a340-sleep-before-a-reboot.md). |
| After cuts of single links, sleepers stayed down for about ten seconds, and `/readyz` refused. | real processes | [Mended](abstaining-keeper.md). |
| `Server-Timing`'s stages exceeded its total, in up to 43 of 15,230 answers. | real processes | The excess comes off the first stages. |

## What was late

None of these was run again.

- **7 of 322 timers were late.** Those that were printed fired a little over 5 s after a restart of every machine. A new keeper must first read the records.
- A new route's first call took 2.4 s, with 2% of the mail lost.
- With no sleep, routes wrote 6.7 s after all eight shards were killed, on cores that were 97% busy. It is not traced.
- With no sleep, one long poll of 2 s ended 0.3 s early.

## Where the checker was wrong

It demanded that all routes sleep at once while trims woke them, and timed a new route that nobody had called.
It also took a lone machine's port for one gateway. There a poller reaches several, and each that does not know the log's end wakes the route for two seconds. We first blamed the courier, and a change to that gained nothing.

Its two old flaws are gone. While the catalog lacks a majority, it demands writes of the routes that have one, and the rejoins afterwards. And it can spoil a record whose log was trimmed.
Beside a dead machine it had excused every route's gap if two more failed. It now excuses only the routes that have lost their majority.
