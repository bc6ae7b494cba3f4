#!/bin/bash
# release.sh DIR [OS/ARCH...]: builds an archive for each system, and their checksums, in the new or empty folder DIR.
# The same commit and Go release give the same bytes.
set -euo pipefail
out=$(realpath -m "${1:?usage: $0 DIR [OS/ARCH...]}")
shift
[ $# -gt 0 ] || set -- linux/amd64 linux/arm64 darwin/amd64 darwin/arm64
mkdir -p "$out"
[ -z "$(ls -A "$out")" ] || { echo "$out is not empty: remove it, or name another folder" >&2; exit 1; }
cd "$(dirname "$0")/.."
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
build() { CGO_ENABLED=0 go build -trimpath -buildvcs=auto -ldflags=-w "$@"; }

build -o "$work/" ./cmd/mayfly
version=$("$work/mayfly" version | cut -d' ' -f2)
for system; do
	export GOOS=${system%/*} GOARCH=${system#*/}
	name=mayfly-$version-$GOOS-$GOARCH
	build -o "$work/$name/bin/" ./cmd/mayfly
	if [ "$GOOS" = linux ]; then
		build -o "$work/$name/bin/" ./cmd/mayfly-worker
		build -tags lambda.norpc -o "$work/$name/lambda/bootstrap" ./cmd/mayfly-lambda
	fi
	git ls-files -z | xargs -0 cp --parents -t "$work/$name" # the manual links to the source, the examples and the journal
	tar -C "$work" --sort=name --mtime=@0 --owner=0 --group=0 --numeric-owner --mode=u=rwX,go=rX -czf "$out/$name.tar.gz" "$name"
done
cd "$out"
sha256sum ./*.tar.gz | tee SHA256SUMS
