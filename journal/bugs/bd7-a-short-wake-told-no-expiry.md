# BD7. A short wake passed without its expiries

**Found by** a model tester.

**Showed.** With `--idle-after 1s`, up to a fifth of the routes woke and slept again, and the consumer was not told of holds that had expired.

**Cause.** A follower asked a sleeper every 2 s, and a wake could fall between two tries.

**Fix.** The log's end names its term, and a wake has a new one. If a lapse is then due, the follower looks at once, with a request that may wake the route. It never does so twice in a row.

**Cost.** Such a route stays awake for one more `--idle-after`, or wakes once more.

**Test.** `gateway.TestTheLapsesOfASleeperAreToldHoweverShortItsWake`.
