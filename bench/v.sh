#!/bin/bash
# v.sh BIN MODE variants...
b=$1; m=$2; shift 2; export TMPDIR=/dev/shm GOMAXPROCS=8; mkdir -p $TMPDIR
case $m in
idle) a="-idle -edges 2 -warmup 5s -length 4s";;
low) a="-meters -gateways 100000 -edges 3 -workers 3 -rate 20000 -warmup 2s -length 4s";;
C) a="-meters -gateways 600000 -edges 6 -workers 6 -rate 200000 -warmup 2s -length 4s";;
esac
for v in "$@"; do echo "$m $v: $(HG=$v $b/swarm -harrowgate $b/harrowgate $a 2>&1 | sed -n -e 's/^each \(.\)[a-z]*: \(.*\)% of a core, \(.*\) wake.*/\1 \2%\/\3/p' -e 's/^servers: \([0-9.]*\).*/\1us/p' -e 's/.*p50 \(.*\) ms, p99 \([0-9.]*\) ms.*/\1,\2ms/p' | tr '\n' ' ')"; done
