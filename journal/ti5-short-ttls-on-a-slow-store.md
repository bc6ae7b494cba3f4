# TI5. On a slow store, a short TTL runs late

**Found by** a model tester, on real processes.

**Shows.** With `--store-latency 400ms,800ms`, a TTL of 2 s lasted 3.3 to 12.2 s in six runs. Before TG1's fix that was 3.4 to 6.5 s, and at `6a125c19` 2.2 s.

**Cause.** Not traced. By reading, each slow commit counts as an outage, and is given back to the stream.

**Not fixed, and not tried.** A grace only for stalls of over a second would end it, but a shorter stall could then take a stream from its reader.

**Test.** `streams.TestASlowGroupEndsAStreamInTime`, expected to fail. It shows that cause in a model of a slow group.
