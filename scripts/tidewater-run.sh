#!/usr/bin/env bash
# Measures a fresh local cluster under the standard workload (Linux only).
#
#   scripts/tidewater-run.sh CORES [bench flags...]
#   scripts/tidewater-run.sh 8 --rows 1000000 --rate 2000 --search
#
# The cluster gets the last CORES cores of those that this script may use, and
# the load generator the rest. UP_FLAGS goes to `tidewater up`, PORT is the
# first gateway's, and the data lives under TMPDIR. SERVER names another build
# of tidewater to measure with this one's bench. The result is printed last.
set -euo pipefail
source "$(dirname "$0")/pinned-run.sh" "$@"
shift

# shellcheck disable=SC2086 # UP_FLAGS is a list of words
start_server "$work/data/cluster.json" "${SERVER:-$work/tidewater}" up --dir "$work/data" --port "$port" ${UP_FLAGS:-}
run_bench --cluster "$work/data" "$@"
