# `up` as a service

**Showed.** On `cb00b65`, SIGHUP killed `up` and so every server, and so did the end of the program that read its log. A renewed certificate needed a restart.
Trying a load balancer's checks with curl found two more: `HEAD /readyz` got 401 on the booking port, and HTTP/1.0 failed its TLS handshake there.
Bare connections were not the trouble that we expected: 12,000 that were closed or reset at once logged nothing.

**Reloading.** The options were reasoned, and only the last was built:

| option | why not |
|---|---|
| SIGHUP restarts the servers with whatever has changed | a log rotation after an edit would restart every machine's shards at once |
| SIGHUP restarts the gateways | it drops their connections, and a lone machine refuses callers meanwhile |
| each server follows its files | built. It needs no signal, which a mounted secret does not send |

A file counts once it has read the same twice, half a second apart. A certificate without its key, or an empty file of tokens, is logged and changes nothing. So SIGHUP has nothing left to do, and `up` only says so.
The servers ignore it, and workers inherit that. The cluster's secret, the login to NATS and `[settings]` still take a restart.
SIGHUP does end an `up` whose terminal has gone, or closing the window of `make run` would leave a cluster behind.

**As a container's first process,** `up` inherits the workers of a launcher that dies. To wait for any child would take the servers' exit statuses from their supervisor. So it looks first, and reaps only those that it did not start.

**Limits.** A Go process that is refused a thread dies, be it a shard. On three cores a worker had 3 or 4 threads, and `up` and its servers about 110 together; a launcher with 25 workers had 70 files open.
The default of `--max-workers` now allows for that under `pids.max`, `ulimit -u` and `ulimit -n`, and finds a limit on memory on a service's own control group too, in either layout.
With 400 threads and 300 files, 20 routes were refused with the limit's name. 13 were ready after 3.3 s, and still after three lifetimes, though the launcher hung up on three early calls.
The control groups were read from made-up files only, and systemd was not run.

**Tests.** `e2e/service_test.go`, `e2e.TestARenewedCertificateIsServedWithNoRestart` and `cluster.TestALimitIsFoundWhereverItIsSet`.
