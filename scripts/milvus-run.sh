#!/usr/bin/env bash
# Measures a standalone Milvus as tidewater-run.sh measures Tidewater (Linux on x86-64).
#
#   scripts/milvus-run.sh CORES [bench flags...]
#   scripts/milvus-run.sh 8 --rows 1000000 --rate 500 --search
#
# MILVUS_SETTINGS holds SETTING=VALUE words that override milvus-server.py's,
# which suit a million rows. Milvus does not promise that Bounded queries hide
# deleted rows, so that condition is waived, and so are those on its upkeep.
set -euo pipefail
scripts=$(dirname "$0")
source "$scripts/pinned-run.sh" "$@"
shift

python3 -m venv "$work/venv"
"$work/venv/bin/pip" install --quiet milvus==2.3.5
# shellcheck disable=SC2086 # MILVUS_SETTINGS is a list of words
start_server "$work/milvus/pid" "$work/venv/bin/python" "$scripts/milvus-server.py" "$work/milvus" "$port" ${MILVUS_SETTINGS:-}
run_bench --address "127.0.0.1:$port" --pid "$(cat "$work/milvus/pid")" --data-dir "$work/milvus/data" \
	--index-param index_type=HNSW,M=16,efConstruction=100 --search-param ef=80 \
	--waive takedowns,steady,compaction "$@"
