#!/bin/bash
# d.sh BIN variant scenario-args
b=$1; export HG=$2 TMPDIR=/dev/shm; shift 2
P="perf record -q -F 199 -g -o /tmp/p.data --"; which perf >/dev/null || P=
$P $b/harrowgate drill "$@" --report /tmp/r.json > /tmp/out 2>&1
grep -E "^Audit|^AUDIT|^Rate|^  (feeders|meters|every-15-min) " /tmp/out | tr -s ' ' | cut -c1-90
python3 -c "
import json;j=json.load(open('/tmp/r.json'));n=j['writes']['acknowledged']
print('$HG',n,'us',[round(sum(p['cpu_s'] for p in j['processes'] if p['name'].startswith(k))*1e6/n,1) for k in('edge','replica')],[round(p['cpu_s']) for p in j['processes']])"
[ -n "$P" ] && $(dirname $0)/where.py /tmp/p.data
