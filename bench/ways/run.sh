#!/usr/bin/env bash
# Times the ways into a cluster other than the main one, once each, on real
# processes. It prints a line for each, and stops at the first wrong answer.
#
#   bench/ways/run.sh [doors] [outboxes] [writes] [files] [backlogs] [restart]    # all by default
#
# HARROWGATE names the executable to time, and PEERS that of bench/peers. They are otherwise built from this tree.
# PYTHON_CLIENT names another version's clients/python.
# restart needs six times BUDGET (default 4GiB, a replica's) free in TMPDIR.
set -euo pipefail
cd "$(dirname "$0")/../.."
work=$(mktemp -d)
up_pid=
trap 'stop; rm -r "$work"' EXIT
hg=${HARROWGATE:-$work/harrowgate}
[[ -v HARROWGATE ]] || go build -o "$hg" ./cmd/harrowgate
export HARROWGATE_DIR=$work/cluster

start() {
	rm -f "$work/ready"
	"$hg" up --dir "$HARROWGATE_DIR" --json "$@" >"$work/ready" 2>"$work/log" &
	up_pid=$!
	until [[ -s $work/ready ]]; do
		kill -0 "$up_pid" || { cat "$work/log" >&2 && return 1; }
		sleep 0.01
	done
}

stop() {
	[[ -z $up_pid ]] || { kill "$up_pid" && wait "$up_pid"; }
	up_pid=
}

timed() { # what, command; its output goes to $work/out
	rm -f "$work/out" # dropping a large file takes time too
	local began=${EPOCHREALTIME/./}
	"${@:2}" >"$work/out"
	echo "$1: $(((${EPOCHREALTIME/./} - began) / 1000)) ms"
}

lines() { head -c $(($1 * $2 * 3 / 4)) /dev/urandom | base64 -w "$2"; } # count, bytes in each
printed() { cmp "$work/out" "$work/$1"; }
counted() { [[ $(wc -l <"$work/out") == "$1" ]] || { echo "expected $1 lines" >&2 && return 1; }; }

library() { # what, flags of bench/peers
	local peers=${PEERS:-$work/peers}
	[[ -e $peers ]] || go build -C bench/peers -o "$peers" .
	"$peers" run -peer harrowgate -harrowgate "$hg" -window 2s "${@:2}" >"$work/out"
	grep -qE '"Acked":([0-9]+),.*"Stored":\1,' "$work/out"
	echo "$1: $(grep -oE '"(PerSec|P50|P99)":[0-9.]+' "$work/out" | xargs)"
}

doors() {
	local door
	for door in https qos1 qos2; do
		library "$door, 16 B" -peer "harrowgate-$door" -workload W1 -connections 500 -payload 16
		library "$door, 200 kB" -peer "harrowgate-$door" -workload W1 -connections 16 -payload 200000
	done
	library "https, alone" -peer harrowgate-https -workload lone
	library "qos2, alone" -peer harrowgate-qos2 -workload lone
}

outboxes() {
	local input count size
	start
	for input in "1 100" "10000 100" "300 200000"; do
		read -r count size <<<"$input"
		lines "$count" "$size" >"$work/in"
		"$hg" credential issue "box-$count" --role gateway --topics box/ --out "$work/box-$count.pem" >/dev/null
		timed "outbox, $count of $size B" "$hg" publish "box/$count/" "$work/in" --outbox "$work/box-$count" --credential "$work/box-$count.pem"
		"$hg" consume "box/$count/" >"$work/out"
		printed in
	done
	stop
	rm -r "$HARROWGATE_DIR"
}

writes() {
	library "16 B" -workload W2 -payload 16
	library "256 KiB" -workload W1 -connections 16 -depth 2 -payload 262144
	library "one topic" -workload W2
	library "100,000 topics" -workload W2 -topics 100000
	library "300 that wait" -workload W1 -connections 300
	library "alone" -workload lone
}

shares() { # prefix; prints what four workers read together
	local workers=() i
	for i in 0 1 2 3; do
		"$hg" consume "$1" --name divided --share "$i/4" >"$work/share-$i" &
		workers+=($!)
	done
	for i in "${workers[@]}"; do wait "$i"; done
	cat "$work"/share-?
}

issue_reader() { "$hg" credential issue reader --role consumer --out "$work/reader.pem" >/dev/null; }
get() { curl -fsS --cert "$work/reader.pem" --cacert "$work/reader.pem" "$(grep -oE 'https://[^"]+' "$work/ready" | head -1)/v1/records?prefix=$1"; }

python_consume() { # prefix
	PYTHONPATH=${PYTHON_CLIENT:-clients/python} python3 - "$work/ready" "$work/reader.pem" "$1" <<'END'
import json, sys
from harrowgate import Consumer
with open(sys.argv[1]) as ready, Consumer(json.load(ready)["binary"], *sys.argv[2:]) as consumer:
    for batch in consumer:
        sys.stdout.buffer.write(b"".join(record.payload + b"\n" for record in batch.records))
        if batch.caught_up:
            break
END
}

files() {
	lines 1 256 >"$work/one"
	lines 50000 256 >"$work/ordered"
	lines 2000000 256 >"$work/many"
	lines 1000 262144 >"$work/large"
	start
	timed "publish 1 line" "$hg" publish one "$work/one"
	timed "publish 50,000 in order" "$hg" publish ordered "$work/ordered"
	timed "publish 2,000,000, parallel 256" "$hg" publish many "$work/many" --parallel 256
	timed "publish 1,000 of 256 KiB" "$hg" publish large "$work/large"
	timed "consume 1 among them" "$hg" consume one
	printed one
	timed "consume 50,000" "$hg" consume ordered
	printed ordered
	timed "consume 1,000 of 256 KiB" "$hg" consume large
	printed large
	timed "consume 2,000,000" "$hg" consume many
	cmp <(LC_ALL=C sort "$work/out") <(LC_ALL=C sort "$work/many")
	timed "consume --json 2,000,000" "$hg" consume many --json
	counted 2000000
	timed "consume --name 2,000,000" "$hg" consume many --name whole
	counted 2000000
	if "$hg" consume --help | grep -e --share >/dev/null; then # version 0.2.0 has none
		timed "consume 2,000,000 in 4 shares" shares many
		counted 2000000
	fi
	issue_reader
	timed "GET 1" get one
	counted 1
	timed "GET 2,000,000" get many
	counted 2000000
	stop
	rm -r "$HARROWGATE_DIR"
}

backlogs() { # each reader comes to a cluster that has had a rest
	local inputs=(300x900 24000x120 120000x700 2500x40000) input
	start
	issue_reader
	for input in "${inputs[@]}"; do
		lines "${input%x*}" "${input#*x}" >"$work/$input"
		"$hg" publish "$input" "$work/$input" >/dev/null
	done
	for input in "${inputs[@]}"; do
		sleep 1
		timed "consume $input" "$hg" consume "$input"
		printed "$input"
		sleep 1
		timed "consume --json $input" "$hg" consume "$input" --json
		counted "${input%x*}"
		sleep 1
		timed "GET $input" get "$input"
		counted "${input%x*}"
		timed "Python $input" python_consume "$input"
		printed "$input"
	done
	stop
	rm -r "$HARROWGATE_DIR"
}

restart() {
	lines 1 256 >"$work/one"
	lines 4000 16384 >"$work/filler"
	start --disk-budget "${BUDGET:-4GiB}"
	"$hg" publish one "$work/one" >/dev/null
	stop
	timed "restart, nearly empty" start
	while cat "$work/filler"; do :; done | "$hg" publish filler --parallel 16 >/dev/null 2>&1 &
	local filling=$!
	until "$hg" status --json | grep '"full":true' >/dev/null; do
		kill -0 "$filling"
		sleep 0.2
	done
	kill "$filling"
	wait "$filling" || true # it reports the lines that found no room
	timed "consume 1 in a full log" "$hg" consume one
	printed one
	stop
	timed "restart, $(du -sm "$HARROWGATE_DIR/replica-0" | cut -f1) MiB a replica" start
	timed "consume 1 after that" "$hg" consume one
	printed one
	timed "and again" "$hg" consume one
	printed one
	stop
	rm -r "$HARROWGATE_DIR"
}

(($#)) || set -- doors outboxes writes files backlogs restart
for part; do
	case $part in
	doors | outboxes | writes | files | backlogs | restart) "$part" ;;
	*) echo "no part is named $part" >&2 && exit 2 ;;
	esac
done
