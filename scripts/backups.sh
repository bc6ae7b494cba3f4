#!/bin/bash
# backups.sh with|without [bench flags]: measures 10,000 writes a second with continuous backups, or without.
# It needs 32 cores to itself. The series is on the shards' own disk. Flags that are given override its own.
set -u
cd "$(dirname "$0")/.." || exit
[[ ${1:-} =~ ^with(out)?$ ]] || { echo "usage: $0 with|without [bench flags]" >&2 && exit 2; }
make -s build || exit
dir=$(mktemp -d)
export XDG_STATE_HOME=$dir/state
trap 'rm -rf "$dir"' EXIT
bin/mayfly init --data "$dir/data" >/dev/null || exit
bin/mayfly bench --data "$dir/data" --routes 500 --gateways 4 --rate 10000 --lifetime 2m --warmup 10s --duration 1m "${@:2}" >"$dir/report" &
bench=$!
if [ "$1" = with ]; then
	sleep 8
	bin/mayfly backup --data "$dir/data" "$dir/series" --every "${EVERY:-30s}" >"$dir/backups" 2>&1 &
fi
wait $bench
status=$?
tac "$dir/report" | sed '/^$/q' | tac | sed 1d
if [ "$1" = with ]; then
	ps -o cputimes=,rss= $! | awk '{print "The backups took", $1, "s of processor time, and", int($2/1024), "MiB"}'
	kill $! && wait
	cut -c-60 "$dir/backups"
	bin/mayfly backups "$dir/series"
	TIMEFORMAT='%1R s'
	time bin/mayfly restore "$dir/series" --data "$dir/restored" || exit
	time bin/mayfly backups prune "$dir/series" --keep 0 --bandwidth 0 || exit
fi
exit $status
