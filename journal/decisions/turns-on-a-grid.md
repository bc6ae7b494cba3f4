# Long turns keep to a common grid

[Half of the peak's cores go on turns](turns-cost-half.md), and longer turns had always cost a write 2 to 3 ms. **Now a loop whose turns are long begins them at multiples of 0.98 ms on the wall clock.**
The peak takes 14.4 cores, for 16.5, at nearly the same p99. That meets the target of 15 in a short run. The goal of 10 is missed, and so is a p99 of 60 ms at 60,000 writes a second.

## Why a grid

A letter's way is its sender's turn, the mail, and the wait for its reader's next turn. With free turns that wait is half a period, on top of the rest. On a grid the whole way is one period, if the turn and the mail fit in it.
At the peak they take about 0.7 ms. So a grid of 1 ms is nearly as quick as free turns of 0.5, which come every 0.65 with their naps' overrun, and a third of the turns go.

A turn is long if the latest have averaged 0.15 ms. A small cluster's are shorter, and cost too little to be worth any delay. **That threshold is reasoned from the loops' shares of a core, and was not varied.**
Between machines the grid holds as well as their clocks agree. Otherwise each letter waits half a grid on average, as with free turns of 1 ms. That was not timed. Nothing but the length of a nap depends on the clock.

## What it gained

These ran in turn on one 32-core AMD EPYC VM with nothing else on it, once each. [The instrument](../measurements/turns-on-a-grid.patch) forced a grid of 1 ms on every busy loop. Waits are in ms, † marks an invalid run, and no answer was wrong.

    mayfly bench --routes 2000 --rate 40000 --lifetime 10m --random-kills 0 --warmup 4s --duration 20s --past 0 --seed 7

| | free turns: write p50, p99; cores (stolen) | the grid |
|---|---|---|
| the peak, with one burst | 18.3, 28.0; 16.5 (0.1) | 19.5, 28.8; 14.4 (0.2) |
| that, with each server and worker stopped for a tenth of the time, in spells of 8 ms | 24.4, 84; 14.3 (0.0) | 25.2, 85; 13.2 (0.0) |
| 60,000 writes a second | 27.3, 279†; 19.1 (0.7) | 30.0, 132; 17.9 (1.0) |
| the on-sale for 15 s, half by HTTP/1.1 | 22.7, 48; 16.8 (0.5) | 20.9, 37; 16.1 (0.1) |

At the peak the workers went from 7.8 cores to 6.5, the gateways from 4.0 to 3.6, and the mail from 2.0 to 1.8. The host's own count of the whole run fell from 597 core-seconds to 542.
**The code as it is, with its threshold and 0.98 ms, was not run at full size.** At a third of the peak on ten cores, its workers made 1,000 frames a second each, so they kept to the grid. It had 14.7, 20.9; 4.24 (0.0), and 16.0, 112; 4.60 (0.4), whose tail was one stall of the stores.
In turn with those, free turns had 17.5, 27; 4.52 (4.7) and 18.4, 37; 4.80 (5.6). With 20 routes at 500 writes a second, a write took as many letters as before.
The on-sale's runs differ in what was stolen too, so its gain is not shown.

## What lost

Ten settings took turns within one run, for 0.6 s each. Its host took 2.9 cores, so it ranks little.

| tried | write p50 | cores |
|---|--:|--:|
| free turns of 0.5, 0.75 and 1 ms | 24.7, 24.1, 27.2 | 14.4, 13.8, 12.6 |
| a grid of 0.5, 0.75 and 1 ms | 22.8, 26.5, 27.9 | 15.0, 14.5, 13.5 |
| that of 1 ms, with mail rounds of 0.08 or 0.4 ms | 24.4, 26.3 | 13.9, 14.5 |
| or with the gateways 0.3 ms ahead | 26.1 | 14.0 |
| or with the shards' commits 3 ms apart | 24.6 | 13.3 |

So that run does not show the grid to be quicker than free turns of 1 ms. Two runs of a third of the peak, on a busy host, did: 20.9 for 22.0, and 23.7 for 24.2. The last row is worth another look.
At 68,000 a second†, grids of 1.5 and 2 ms had no shorter tail than that of 1. Naps that grow with their own overrun, or with the turn's length, showed no gain on four cores or on ten.

## What stands in the way

- **The profile is flat.** Sockets, the NATS client and scheduling are a third of a worker. No other part that a turn pays for has a twentieth.
- **A gateway hardly gets cheaper when it is behind.** On four cores, with a quarter as many letters, a booking took a worker 110 µs for 185, and a gateway 65 for 78. What is left is by the call. So six gateways are nearly full in a burst at 60,000 a second.
- **Cores idle while threads wait.** In one second's trace of four cores, one or more were idle for two thirds of the time, while six or more threads were ready. That machine had other work, and its host took 5 cores.

## Wrong guesses

- *A grid of exactly 1 ms is harmless.* It divides the kernel's tick, which then always looks at the same part of a turn. The machine seemed to have 9.8 cores busy, when its processes took 17.4. So the grid is 0.98 ms.
- *Clients that shun a late gateway tip the peak over.* They did on four cores ([QC1](../bugs/qc1-a-hiccup-moved-a-gateways-load.md)). But at full size, stops of 8 ms made the old rule avoid none, and p99 was 77 with it and 84 without.
