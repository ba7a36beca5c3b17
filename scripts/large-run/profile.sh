#!/usr/bin/env bash
# Saves a CPU profile, an allocation profile and the metrics of some nodes, all at the same time.
#
#   scripts/large-run/profile.sh FOLDER SECONDS NAME=HOST:STATUS_PORT...
set -euo pipefail
folder=${1:?usage: $0 FOLDER SECONDS NAME=HOST:STATUS_PORT...} seconds=${2:?}
shift 2
mkdir -p "$folder"
for node; do
	name=${node%%=*} url=http://${node#*=}
	curl -sSf -o "$folder/$name.cpu" "$url/debug/pprof/profile?seconds=$seconds" &
	curl -sSf -o "$folder/$name.allocs" "$url/debug/pprof/allocs?seconds=$seconds" &
	curl -sSf -o "$folder/$name.metrics" "$url/metrics" &
done
wait
