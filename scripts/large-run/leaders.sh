#!/usr/bin/env bash
# Prints what each node leads now, so that a fault can be aimed at a leader or the coordinator.
#
#   scripts/large-run/leaders.sh HOST:STATUS_PORT...
set -uo pipefail
for node; do
	echo "$node $(curl -sm 1 "http://$node/status" | tr -d ' \n\t"' | grep -oE 'ready:false|leader_of:\[[^]]*\]|coordinator:true' | xargs)"
done
