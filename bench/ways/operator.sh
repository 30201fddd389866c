#!/usr/bin/env bash
# Times operators' commands on a folder whose register has many gateways that follow commands.
#
#   bench/ways/operator.sh [GATEWAYS] [ISSUED]
#
# GATEWAYS (default 10,000,000) are written straight into the register, and ISSUED more (default 300,000)
# are really issued. HARROWGATE names the executable to time, which is otherwise built from this tree.
set -euo pipefail
gateways=${1:-10000000} issued=${2:-300000}
work=$(mktemp -d)
trap 'kill "$up_pid"; wait; rm -r "$work"' EXIT
hg=${HARROWGATE:-$work/harrowgate}
[[ -v HARROWGATE ]] || go build -C "$(dirname "$0")/../.." -o "$hg" ./cmd/harrowgate
export HARROWGATE_DIR=$work/cluster

timed() { # what, command
	local began=${EPOCHREALTIME/./}
	"$hg" "${@:2}" >"$work/out" 2>&1 || { tail "$work/out" && return 1; }
	echo "$1: $(((${EPOCHREALTIME/./} - began) / 1000)) ms"
}

"$hg" up --dir "$HARROWGATE_DIR" --replicas 3 --json >"$work/ready" 2>"$work/log" &
up_pid=$!
until [[ -s $work/ready ]]; do kill -0 "$up_pid" && sleep 0.1; done

# The first fifth follow commands.
awk -v n="$gateways" -v now="$(date +%s%N)" 'BEGIN { for (i = 0; i < n; i++) {
	name = sprintf("m-%08d", i * 7919 % 99999989)
	printf "%s\t{\"role\":\"gateway\",\"topics\":[\"meters/%s/\"]%s,\"priority\":false,\"issued\":%s,\"lifetime\":\"1825d\"}\n",
		name, name, i < n / 5 ? ",\"follow\":[\"commands/" name "/\"]" : "", now } }' >>"$HARROWGATE_DIR/authority/issued.txt"
rights=(--role gateway --topics 'meters/{name}/' --follow 'commands/{name}/')
timed "first issue" credential issue first "${rights[@]}" --out "$work/first.pem"
seq -f 'gw-%.0f' "$issued" >"$work/list"
timed "issue $issued" credential issue --list "$work/list" "${rights[@]}" --out "$work/fleet"
[[ $(find "$work/fleet" -name '*.pem' | wc -l) == "$issued" ]]
timed "issue one" credential issue one "${rights[@]}" --out "$work/one.pem"
timed status status
timed inspect credential inspect m-00007919
timed revoke credential revoke m-00007919
timed "list one" credential list m-00007919
grep -q revoked "$work/out"
