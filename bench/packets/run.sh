#!/bin/sh
# Runs a command in a network namespace of its own, whose loopback interface passes only so many of the edges'
# datagrams a second. It queues 200 and drops the rest, as a busy virtual interface does. It needs Linux and tc, and no root.
#
#   bench/packets/run.sh 28000 bin/harrowgate drill bench/packets/alarms.toml --warm --replicas 3 --edges 2
set -eu
if [ $# -lt 2 ]; then
	echo "usage: $0 DATAGRAMS_A_SECOND COMMAND..." >&2
	exit 2
fi
# tc limits bytes, so each datagram is counted as 20,000 more. A reply's first byte is 0xd2.
exec unshare --map-root-user --net sh -euc '
	ip link set lo up
	tc qdisc add dev lo root handle 1: htb direct_qlen 100000
	tc class add dev lo parent 1: classid 1:1 htb rate $(($0 * 20150))bps overhead 20000 burst 400000 cburst 400000 quantum 60000
	tc qdisc add dev lo parent 1:1 pfifo limit 200
	tc filter add dev lo parent 1: protocol ip u32 match ip protocol 17 0xff match u8 0xd2 0xff at 28 flowid 1:1
	trap "tc -s class show dev lo | grep Sent" EXIT
	"$@"' "$@"
