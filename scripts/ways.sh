#!/bin/bash
# ways.sh OLD NEW [ROW...]: times the ways in that the peak does not take, on two builds in turn, with the injected
# store delay and without. Each is the bin/mayfly of a built checkout, and NEW's generator loads both.
# A row has ten cores, so 32 run three at a time. The rows of PostgreSQL need its server's programs.
set -u
here=$(realpath "$(dirname "$0")")
old=$(realpath "$1") new=$(realpath "$2")
shift 2
rows=(${*:-client-1 client-500 library-1 library-2000 plain-500 tls-500 tls-8000 streams-500 streams-10000 hot-500 hot-5000 unshared-500 postgres-500 postgres-2000 away-1 away-15})
delays=${DELAYS:-10ms,80ms 0,0} seconds=${LENGTH:-5}
work=$(mktemp -d) && chmod 755 "$work" || exit
trap 'rm -rf "$work"' EXIT
pg=$(printf '%s\n' /usr/lib/postgresql/*/bin | tail -1)

# The clients and examples/kv are built from each release's own source.
for program in "$old" "$new"; do
	bin=$(dirname "$program")
	[ "$bin/ways" -nt "$program" ] || (cd "$bin/.." && export CGO_ENABLED=0 &&
		go build -o "$bin/" ./examples/kv && go build -o "$bin/ways" "$here/ways/main.go") || exit
done

# Each of these prints the p50 and p99 of the writes, and the p50 of the reads. An invalid run adds †.
bench() {
	"${generator:-$new}" bench --program "$program" --store-latency "$delay" --data "$dir/data" --seed "$seed" --past 0 \
		--warmup 1s --duration "${seconds}s" "$@" >"$dir/out" 2>&1
	local status=$?
	cat "$dir/out" >&2
	awk -v status=$status '{ gsub(",", "") }
		/^read p50/ { read = $3 }
		/^write p50/ { p50 = $3; p99 = $7 }
		/^streams:/ { p50 = $5; p99 = $8; read = "-" }
		/BROKEN/ { wrong = 1 }
		END { if (wrong) print "WRONG"; else if (p50) print p50, p99, read (status ? "†" : "") }' "$dir/out"
}

drive() {
	local way=$1 at=$2 up
	shift 2
	"$program" init --data "$dir/data" >&2 || return
	XDG_STATE_HOME=$dir "$program" up --data "$dir/data" --listen 127.0.0.1:$port --admin 127.0.0.1:$((port + 1)) --store-latency "$delay" "$@" >&2 &
	up=$!
	for p in $((port + 1)) $port; do
		for _ in {1..600}; do curl -fso /dev/null 127.0.0.1:$p/readyz && break || sleep 0.1; done
	done
	"$bin/ways" "$way" "$at" $((rate == 1 ? 0 : rate)) "$seconds"
	kill $up
	wait $up
}

with_postgres() {
	local as=()
	mkdir "$dir/pg"
	[ "$UID" != 0 ] || { as=(runuser -u postgres --) && chown postgres "$dir/pg"; }
	(cd / && "${as[@]}" "$pg/initdb" -N -U mayfly -A trust "$dir/pg" &&
		"${as[@]}" "$pg/pg_ctl" -D "$dir/pg" -o "-p $((port + 2)) -k $dir/pg" -l "$dir/pg/log" -w start) >&2 || return
	"$@"
	(cd / && "${as[@]}" "$pg/pg_ctl" -D "$dir/pg" -m immediate stop) >&2
}

away() {
	"$(dirname "$new")/ways" away 127.0.0.1:$((port + 3)) 127.0.0.1:$((port + 2)) 50ms >&2 &
	local proxy=$!
	drive client 127.0.0.1:$port --store "postgres://mayfly@127.0.0.1:$((port + 3))/postgres?sslmode=disable"
	kill $proxy
}

measure() {
	case ${row%-*} in
	client) drive client 127.0.0.1:$port ;;
	library) drive library "$dir/data" --worker "$bin/kv" ;;
	plain) bench --rate "$rate" ;;
	# An admin port with a token refuses another release.
	tls) generator=$program MAYFLY_TOKEN=$(token) MAYFLY_ADMIN_TOKEN=$(token) bench --tls --rate "$rate" --routes $((rate > 1000 ? 300 : 20)) ;;
	streams) bench --scenario streams --routes 1 --streams 300 --append-rate "$rate" ;;
	hot) bench --routes 1 --rate "$rate" ;;
	unshared) bench --nodes-per-worker 1 --rate "$rate" ;;
	postgres) with_postgres bench --rate "$rate" --store "postgres://mayfly@127.0.0.1:$((port + 2))/postgres?sslmode=disable" ;;
	away) with_postgres away ;;
	esac
}

token() { od -An -N32 -tx1 /dev/urandom | tr -d ' \n'; }

# take runs the rows that no other group of cores has taken.
take() {
	port=$((18100 + 10 * $1))
	for row in "${rows[@]}"; do
		mkdir "$work/$row" 2>/dev/null || continue
		rate=${row##*-} seed=$((RANDOM + 1)) dir=$work/$row/run line=$row
		for delay in $delays; do
			for program in "$old" "$new"; do
				[ "${row%-*}" = away ] && [ "$delay" != 0,0 ] && line+=" | -" && continue
				bin=$(dirname "$program")
				mkdir "$dir"
				figures=$(measure 2>"$work/$row/log")
				[ -n "$figures" ] && [ "$figures" != WRONG ] || tail -5 "$work/$row/log" >&2
				[ -z "${LOGS:-}" ] || cp "$work/$row/log" "$LOGS/$row-$delay-$([ "$program" = "$old" ] && echo old || echo new)"
				line+=" | ${figures:-FAILED}"
				rm -rf "$dir"
			done
		done
		echo "$line" | tee "$work/$row/line" >&2
	done
}

cores=($(taskset -pc $$ | sed 's/.*: //' | tr , '\n' | while IFS=- read -r from to; do seq "$from" "${to:-$from}"; done))
for ((g = 0; g == 0 || g < ${#cores[@]} / 10; g++)); do
	ten=${cores[*]:10*g:10}
	(taskset -pc "${ten// /,}" $BASHPID >/dev/null && take $g) &
done
wait
echo "ms: write p50, write p99, read p50. A row's number is its writes a second, and 1 is one client."
echo "row$(for delay in $delays; do echo -n " | old $delay | new $delay"; done)"
for row in "${rows[@]}"; do cat "$work/$row/line"; done | tee "$work/table"
! grep -q 'FAILED\|WRONG' "$work/table"
