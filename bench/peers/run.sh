#!/usr/bin/env bash
# Runs the whole matrix, ROUNDS times (default 3), and prints one JSON line a run.
# With arguments, it runs only the peers that they name.
set -u
cd "$(dirname "$0")" || exit
bin=$(mktemp -d)
trap 'rm -r "$bin"' EXIT
go build -o "$bin/peers" . || exit
go build -C ../.. -o "$bin/harrowgate" ./cmd/harrowgate || exit
chosen=" $* "

runs() { # peer, the servers' environment, workloads
	[[ $chosen == "  " || $chosen == *" $1 "* ]] || return 0
	for workload in "${@:3}"; do
		timeout 150 "$bin/peers" run -harrowgate "$bin/harrowgate" -peer "$1" -server-env "$2" -workload "$workload" ||
			echo "failed: $1 $workload" >&2
	done
}

for _ in $(seq "${ROUNDS:-3}"); do
	runs harrowgate '' W1 W2 W3-50k W3-150k W4
	runs nats-always '' W1 W2 W3-50k W3-150k W4
	runs dragonboat-session '' W1 W2 W3-50k W3-150k W4
	runs nats-default '' W1 W2 W3-50k W3-150k W4
	runs nats8-always '' W1 W2 W3-50k W3-150k
	runs etcd 'GOMAXPROCS=8 GOGC=200' W1 W2 W3-50k W3-150k W4
	runs dragonboat-noop '' W1 W2 W3-150k
	runs dragonboat-session-tls '' W1 W2 W3-150k
	runs dragonboat-noop-tls '' W1 W2 W3-150k
	runs nats8-default '' W1 W2 W3-150k
	runs harrowgate-qos1 '' W1 W2
	runs harrowgate-qos2 '' W1 W2
	if command -v rabbitmq-server >/dev/null; then
		runs rabbitmq '' W1 W2
		runs rabbitmq10 '' W1 W2
	fi
	runs harrowgate '' leader-killed leader-frozen handover backup-killed backup-frozen backup-rebuilt catch-up overload lone
done
