#!/bin/bash
# Moves records under load, and checks every answer. Further arguments go to `mayfly bench`.
#
#   scripts/moves.sh drain      one shard of eight is drained, and its disk destroyed
#   scripts/moves.sh grow       eight shards become sixteen
#   scripts/moves.sh comeback   a machine dies, is replaced, and returns with an older disk
set -euo pipefail
cd "$(dirname "$0")/.."

case "${1:-}" in
drain) flags=(--shards 8 --duration 50s) ;;
grow) flags=(--shards 16 --duration 160s) ;;
comeback) flags=(--machines 11 --shard-machines 8 --move-after 5s --duration 40s) ;;
*) sed -n '2,6p' "$0" >&2 && exit 2 ;;
esac

data=$(mktemp -d)
trap 'rm -rf "$data"' EXIT
bin/mayfly bench --scenario "$1" --data "$data/cluster" --routes 200 --rate 10000 --past 200MB --past-routes 2 "${flags[@]}" "${@:2}"
