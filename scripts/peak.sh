#!/bin/bash
# peak.sh ROW [bench flags]: runs one row of journal/runs-on-one-machine.md, and prints its summary.
# The rows need 32 cores to themselves. Flags that are given override the row's own.
set -u
shared="--routes 2000 --nodes-per-worker 667"
peak="$shared --rate 40000"
most="$shared --rate 30000"
case ${1:-} in
peak) flags="$peak --duration 10m" ;;
unfollowed) flags="$peak --duration 90s --follow=false" ;;
storm) flags="$peak --duration 15s --scenario storm --repeat 3" ;;
most) flags="$most --duration 2m" ;;
serial) flags="$most --duration 1m --store-serial" ;;
together) flags="$most --duration 1m --store-together" ;;
mailbox) flags="$most --duration 1m --mailbox-latency 5ms,20ms" ;;
overload) flags="--routes 667 --nodes-per-worker 667 --gateways 6 --rate 10000 --duration 30s --scenario overload --multiple 3" ;;
reads) flags="--routes 200 --rate 4000 --duration 1m --reads-per-write 20 --gateways 4" ;;
*)
	echo "usage: $0 peak|unfollowed|storm|most|serial|together|mailbox|overload|reads [bench flags]" >&2
	exit 2
	;;
esac
shift
report=$(mktemp)
trap 'rm -f "$report"' EXIT
bin/mayfly bench --lifetime 2m --warmup 10s $flags "$@" >"$report"
status=$?
echo "mayfly bench --lifetime 2m --warmup 10s $flags" "$@"
# The summary is all that follows the last empty line.
tac "$report" | sed '/^$/q' | tac | sed 1d
exit $status
