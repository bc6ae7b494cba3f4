# VP10. Watches leaked tickers

**Showed.** The gateway kept about 270 bytes whenever a seat map's last watcher left just after an event.

**Found by** a model tester, from what other systems' operators have met.

**Cause.** The view's ticker had just been reset, and was never stopped, so the runtime kept it.

**Fix.** It is stopped. Every other ticker is stopped too, or is never reset.

**Test.** `gateway.TestAWatchThatHasEndedKeepsNoMemory`.
