#!/bin/bash
# seeds.sh SECONDS [bench flags]: of ten machines on this host, kills the five first seeds for good under load, each
# after the last has been healed, and after SECONDS kills and restarts the rest. `make build` comes first.
# One generator, with the flags, runs through it all and checks every answer. A light one times the silences before the cut.
# With SIGNAL=STOP the seeds fall silent, and refuse no connection.
set -u
cd "$(dirname "$0")/.." || exit
seconds=${1:?usage: $0 SECONDS [bench flags]}
shift
dir=$(mktemp -d) net=127.77.$((RANDOM % 256)) pids=()
export XDG_STATE_HOME=$dir/state
# signal NAME MACHINE...: a process that has ended is passed over, since another may have its ID by now.
signal() {
	local i
	for i in "${@:2}"; do
		[ "$(cut -d' ' -f4 "/proc/${pids[$i]:-0}/stat" 2>/dev/null)" != $$ ] || kill -"$1" -"${pids[$i]}"
	done
}
trap 'signal KILL {1..10}; wait; rm -rf "$dir"' EXIT
bin/mayfly secret "$dir/secret"
cat >"$dir/cluster.toml" <<END
[settings]
secret-file = "$dir/secret"
routes = ${ROUTES:-100}
move-after = "5s"
store-latency = "10ms,80ms"
worker-bandwidth = 75
cold-start = "200ms"
[[machines]]
hosts = ["$net.[1-5]"]
shards = 1
launchers = 1
mailboxes = 1
END
start() {
	local how=(--cluster "$dir/cluster.toml")
	[ "$1" -le 5 ] || how=(--join "$net.1:8081" --secret-file "$dir/secret" --gateways 1)
	setsid bin/mayfly up "${how[@]}" --machine "$net.$1" --data "$dir/$1" >>"${LOGS:-$dir}/$1.log" 2>&1 &
	pids[$1]=$!
	disown
}
ready() { until grep -q "^Ready" "${LOGS:-$dir}/$1.log"; do sleep 0.2; done; }
bench() { bin/mayfly bench --admin "$net.10:8081" --warmup 2s "$@" 2>&1; }
summary() { tac "$1" | sed '/^$/q' | tac; }
for i in 1 2 3 4 5; do start $i; done
until bin/mayfly init --admin "$net.1:8081" >/dev/null 2>&1; do sleep 0.2; done
ready 1
for i in 6 7 8 9 10; do start $i; done
for i in 6 7 8 9 10; do ready $i; done
grep -h "^Ready" "${LOGS:-$dir}"/{6,7,8,9,10}.log | cut -d' ' -f3 | xargs echo "Seconds to join:"
bench "$@" --duration 1s >/dev/null # which gives the routes their past

bench "$@" --past 0 --duration $((seconds + 30))s >"$dir/whole" &
bench --rate 300 --zipf 0 --past 0 --follow=false --duration "${seconds}s" >"$dir/before" &
SECONDS=0
sleep 5
for i in 1 2 3 4 5; do
	signal "${SIGNAL:-KILL}" $i
	until bin/mayfly machines --admin "$net.10:8081" | grep -qE "^$net.$i +dead +- +0 "; do
		[ $SECONDS -lt "$seconds" ] || { echo "Seed $i was not healed in time."; kill $(jobs -p); exit 1; }
		sleep 0.2
	done
	echo "Seed $i was healed at $SECONDS s."
done
sleep $((seconds + 10 - SECONDS)) # the light load has ended by then, and the heavy one has not
signal KILL {6..10}
echo "The power was cut at $SECONDS s."
for i in 6 7 8 9 10; do start $i; done
wait
echo "Before the cut: $(summary "$dir/before")"
echo "The whole run: $(summary "$dir/whole")"
