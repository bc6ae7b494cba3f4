#!/bin/bash
# peak.sh ROW [bench flags]: builds Mayfly, runs one row of docs/reference/performance.md, and prints its summary.
# The rows need 32 cores to themselves. Flags that are given override the row's own.
set -u
cd "$(dirname "$0")/.." || exit
peak="--routes 2000 --rate 40000"
many="--routes 100000 --idle-after 10s --awake 2000 --rate 10000 --past 10KB --echoes 0 --duration 10s"
real="--routes 2000 --rate 0 --orders 2000 --past 0 --follow=false"
case ${1:-} in
peak) flags="$peak --duration 10m" ;;
headroom) flags="$peak --rate 60000 --duration 2m" ;;
most) flags="$peak --rate 30000 --duration 2m" ;;
feed) flags="$peak --duration 90s --feed 4" ;;
new-consumer) flags="$peak --duration 10s --follow=false --past 135KB --scenario new-consumer" ;;
unfollowed) flags="$peak --duration 90s --follow=false" ;;
storm) flags="$peak --duration 15s --scenario storm --repeat 3" ;;
stall) flags="$peak --duration 15s --scenario stall --repeat 3" ;;
restart-shards | restart-mailboxes | restart-all) flags="$peak --duration 30s --scenario $1 --repeat 3" ;;
dead-* | hung-* | slow-*) flags="$peak --rate 20000 --machines 15 --duration 55s --phases steady,$1" ;;
retries) flags="--routes 667 --gateways 6 --rate 10000 --duration 30s --scenario retries --multiple 6" ;;
flood) flags="--routes 200 --cluster-cores 2 --rate 6000 --past 0 --http 2 --lifetime 10m --random-kills 0 --duration 30s --scenario flood --multiple 3" ;;
serial) flags="$peak --duration 1m --store-serial" ;;
together) flags="$peak --duration 1m --store-together" ;;
undelayed) flags="$peak --duration 1m --store-latency 0,0" ;;
mailbox) flags="$peak --duration 1m --mailbox-latency 5ms,20ms" ;;
overload) flags="--routes 667 --gateways 6 --rate 10000 --duration 30s --scenario overload --multiple 3" ;;
on-sale) flags="$peak --rate 2000 --duration 30s --scenario on-sale --sale-rate 10000 --gateways 10" ;;
on-sale-http2) flags="$peak --rate 2000 --duration 30s --scenario on-sale --sale-rate 10000 --gateways 8 --http 2" ;;
neighbours) flags="$peak --rate 20000 --duration 30s --scenario neighbours" ;;
views | asleep | restart-machine) flags="$many --scenario $1" ;;
wake | wake-all | many-routes) flags="$many --sleepers 10000 --sleeper-past 5MB --scenario $1" ;;
day) flags="--routes 5000 --rate 10000 --past 0 --echoes 0 --follow=false --duration 8s --scenario day" ;; # and again with --idle-after
real-day) flags="$real --duration 2m" ;;
real-storm) flags="$real --duration 15s --scenario storm --repeat 3" ;;
reads) flags="--routes 200 --rate 4000 --duration 1m --reads-per-write 20 --gateways 4" ;;
*)
	echo "usage: $0 peak|headroom|most|feed|new-consumer|unfollowed|storm|stall|restart-shards|restart-mailboxes|restart-all|{dead,hung,slow}-{leader,seed,front}|retries|flood|serial|together|undelayed|mailbox|overload|on-sale|on-sale-http2|neighbours|views|asleep|restart-machine|wake|wake-all|many-routes|day|real-day|real-storm|reads [bench flags]" >&2
	exit 2
	;;
esac
shift
make -s build || exit
report=$(mktemp)
trap 'rm -f "$report"' EXIT
bin/mayfly bench --lifetime 2m --warmup 10s $flags "$@" >"$report"
status=$?
echo "mayfly bench --lifetime 2m --warmup 10s $flags" "$@"
# The summary is all that follows the last empty line.
tac "$report" | sed '/^$/q' | tac | sed 1d
exit $status
