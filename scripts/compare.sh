#!/usr/bin/env bash
# Measures several builds under the standard workload at the same time (Linux only).
#
#   scripts/compare.sh CORES ROUNDS "BENCH FLAGS" NAME=PROGRAM[,tls]...
#   scripts/compare.sh 6 3 "--rows 4000000 --rate 3600 --duration 100s" new=./new old=./old secure=./new,tls
#
# The machine is divided equally. Each build keeps one cluster and collection, on CORES
# cores of its part, and the first build's benchmark drives it from the rest. After each
# round they all move to the next part, so a noisy neighbour falls on each in turn. It
# prints summarise.py's lines. The data lives under TMPDIR, and progress goes to stderr.
set -euo pipefail
cores=${1:?usage: $0 CORES ROUNDS "BENCH FLAGS" NAME=PROGRAM[,tls]...} rounds=$2 flags=$3
shift 3
builds=("$@") part=$(($(nproc) / $#)) seed=$RANDOM work=$(mktemp -d) servers=()
trap 'kill "${servers[@]}"; wait; rm -rf "$work"' EXIT

program() { local named=${builds[$1]%,tls}; echo "${named#*=}"; }
# A build that ends in ",tls" runs with TLS and tokens, which shows their cost: -3 to +2% of the CPU per query, on a
# noisy host (journal/performance/earlier-builds.md). It is off as it is in a node. Add it, beside the same build
# without it, after a change to security or the transport.
secured() { [[ ${builds[$1]} == *,tls ]]; }
server_cores() { echo "$(($1 * part))-$(($1 * part + cores - 1))"; }

# bench BUILD PART FLAGS...
bench() (
	if secured "$1"; then
		TIDEWATER_CA=$work/secrets/ca.pem TIDEWATER_TOKEN=$(sed -n "s/^admin //p" "$work/secrets/tokens")
		export TIDEWATER_CA TIDEWATER_TOKEN
	fi
	# shellcheck disable=SC2086 # flags is a list of words
	taskset -c "$(($2 * part + cores))-$(($2 * part + part - 1))" "$(program 0)" bench --cluster "$work/$1" \
		--state "$work/$1.state" --seed "$seed" $flags "${@:3}" 2> >(sed -u "s/^/${builds[$1]%%=*} /" >&2)
)

"$(program 0)" certs "$work/secrets" >/dev/null
for i in "${!builds[@]}"; do
	security=()
	if secured "$i"; then security=(--security "$work/secrets"); fi
	taskset -c "$(server_cores "$i")" "$(program "$i")" up --dir "$work/$i" --port $((19530 + 1000 * i)) "${security[@]}" >/dev/null &
	servers+=($!)
	until [[ -s $work/$i/cluster.json ]]; do kill -0 $! && sleep 0.2 || exit 1; done
done

for ((round = 0; round <= rounds; round++)); do # Round 0 only loads.
	running=()
	for i in "${!builds[@]}"; do
		at=$(((i + round) % ${#builds[@]}))
		for node in $(pgrep -P "${servers[i]}"); do taskset -a -cp "$(server_cores $at)" "$node" >/dev/null || true; done
		if ((round == 0)); then
			bench "$i" $at --duration 0 >/dev/null &
		else
			bench "$i" $at --max-wait 1s --json | "$(dirname "$0")/summarise.py" "${builds[i]%%=*}" &
		fi
		running+=($!)
	done
	wait "${running[@]}" || true # A run that misses a condition is still a result.
done
