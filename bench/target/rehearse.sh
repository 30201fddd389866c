#!/usr/bin/env bash
# Rehearses a drill across machines on the loopback addresses of one Linux machine, in under three minutes.
# One site falls silent at the peak. Later every node is killed, and started again.
#
#   bench/target/rehearse.sh PATH/TO/harrowgate [PATH/TO/DRIVER]
#
# A driver is another build that plays the drill. With SPLIT=no group 0 keeps its gateways, as release 0.6.0 needs.
# With RESULTS=FOLDER each machine's logs, trace and profiles are kept there.
set -euo pipefail
here=$(dirname "$0") home=$(mktemp -d)
site_a=(127.0.1.{1,2,3,9})
nodes=("${site_a[@]}" 127.0.2.{1,2,3,9} 127.0.3.{1,9})
everyone=("${nodes[@]}" 127.0.{4,5}.{1,2})

rig() { "$home/$2/kit/rig.py" "$1" "$2" "$home/$2/data" "$home/$2/work" "${@:3}"; }
# on VERB HOST... runs a step on those machines at once.
on() {
	local host job jobs=()
	for host in "${@:2}"; do
		rig "$1" "$host" &
		jobs+=($!)
	done
	for job in "${jobs[@]}"; do wait "$job"; done
}
at() { until (($(date +%s) >= start + $1)); do sleep 0.05; done; }

"$here/rig.py" prepare "$here/loopback.toml" "$1" "$home/kit" ${2:+--driver "$2"}
for host in "${everyone[@]}"; do mkdir "$home/$host" && cp -a "$home/kit" "$home/$host/"; done
trap 'on kill "${everyone[@]}"; echo "The logs are kept in $home"' EXIT
on up "${everyone[@]}"
"$1" status --wait --dir "$home/kit/views/fleet" >/dev/null
[ "${SPLIT:-}" = no ] || on split "${everyone[@]}"
start=$(($(date +%s) + 25))
for host in "${everyone[@]}"; do rig play "$host" "$start"; done

at 50 && on freeze "${site_a[@]}"
at 69 && on kill "${site_a[@]}"
at 70 && on up "${site_a[@]}"
at 74 && on kill "${nodes[@]}"
at 76 && on up "${nodes[@]}"

on wait "${everyone[@]}"
rig report 127.0.4.1 "74-76:every node killed"
for host in "${everyone[@]}"; do [ -z "${RESULTS:-}" ] || rig collect "$host" "$RESULTS/$host"; done
trap - EXIT
on kill "${everyone[@]}"
rm -rf "$home"
