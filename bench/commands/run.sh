#!/usr/bin/env bash
# Sends a fleet command to LISTENERS gateways, and prints how soon they had it and what other writers noticed.
# It needs Linux, and by default 32 idle cores. Run it from the repository's root. Any arguments are flags of main.go.
#
#   bench/commands/run.sh
#   EXCHANGE=short bench/commands/run.sh
#   bench/commands/run.sh -syncs 20ms -stalls 40ms -starved 0.25
#   LISTENERS=60000 SHARDS=2 bench/commands/run.sh -edges 3 -procs 2 -cores '0 1 2-3 4-5'
set -euo pipefail
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
go build -o "$work/" ./cmd/harrowgate ./bench/commands
sed "s/^count = 500000/count = ${LISTENERS:-500000}\nexchange = \"${EXCHANGE:-collect}\"/" bench/commands/broadcast.toml >"$work/broadcast.toml"
unshare --map-root-user --net sh -c 'ip link set lo up; exec "$@"' sh \
	"$work/commands" -servers "$work/harrowgate" -drill "$work/harrowgate" "$@" "$work/broadcast.toml" --warm --shards "${SHARDS:-12}"
