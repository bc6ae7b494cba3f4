# BK8. `mayfly feed` showed no pools or departures

**Found by** a model tester. A changed departure printed just what the opening had. [WC4](wc4-the-feed-command-hid-pools.md) mended a booking's line, and not a sailing's.

**Fix.** A sailing's line has its pools and its departure.

**Test.** `cli.TestTheFeedShowsPoolsAndDepartures`.

The same tester's BK6 is [WC2](wc2-the-ferry-page-failed-as-typed.md), and BK9 is [WC1](wc1-positions-as-windows-saves-them.md).
