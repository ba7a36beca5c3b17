#!/usr/bin/env bash
# Rehearses a large run on one machine: an S3 store, stateless gateways, a load, ageing, profiles,
# and then a measured window with the promise check beside it, while processes are paused, killed and emptied.
# It causes no network fault and no power cut. The fault suite has those.
#
#   scripts/large-run/rehearse.sh TIDEWATER FOLDER [ROWS [RATE]]
set -euo pipefail
here=$(dirname "$(realpath "$0")")
tidewater=$(realpath "${1:?usage: $0 TIDEWATER FOLDER [ROWS [RATE]]}") folder=${2:?} rows=${3:-10000000} rate=${4:-2500}
export AWS_ACCESS_KEY_ID=trial AWS_SECRET_ACCESS_KEY=trial-secret
store='s3://tidewater?endpoint=http://127.0.0.1:3333'
mkdir -p "$folder"
cd "$folder"
trap 'kill $(jobs -p) 2>/dev/null; wait' EXIT

"$here/../object-store.sh" 127.0.0.1 127.0.0.1 s3 >s3.log 2>&1 &
until "$tidewater" check-store "$store" >check-store.log 2>&1; do sleep 2; done
rm -f data/cluster.json
"$tidewater" up --dir data --store "$store" --gateways 3 --read-replica remote >up.log 2>&1 &
until [[ -s data/cluster.json ]]; do sleep 0.5; done

field() { jq -r --arg name "$1" ".nodes[] | select(.name == \$name) | $2" data/cluster.json; }
leader() {
	for name in stream-{1,2,3}; do
		if curl -sm 2 "$(field "$name" .status_url)" | jq -e '.leader_of | length > 0' >/dev/null; then
			echo "$name"
			return
		fi
	done
	return 1
}
pause() {
	echo "$(date +%T) pausing $1 for $2 s"
	kill -STOP "$(field "$1" .pid)"
	sleep "$2"
	kill -CONT "$(field "$1" .pid)"
}
# crash NAME SECONDS kept|empty
crash() {
	echo "$(date +%T) killing $1 for $2 s; its disk is $3"
	kill -KILL "$(field "$1" .pid)"
	sleep "$2"
	[[ $3 == kept ]] || rm -rf "$(field "$1" .dir)"
	mapfile -t argv < <(field "$1" '.argv[]')
	"${argv[@]}" >"$1.log" 2>&1 &
}

bench=("$tidewater" bench --cluster data --state bench.state --skip-compaction --max-wait 1s --interval 10s)
"${bench[@]}" --rows "$rows" --shards 3 --duration 0 >load.txt 2>&1
profiled=()
for role in gateway stream query index meta; do
	profiled+=("$role=$(field "$role-1" '.status_url | split("/")[2]')")
done
(sleep 35 && "$here/profile.sh" profiles 20 "${profiled[@]}") &
"${bench[@]}" --soak --rate "$rate" --warm-up 0s --duration 60s --recall-samples 0 >ageing.txt 2>&1 || true

"$tidewater" check --address "$(jq -r '.gateways[1]' data/cluster.json)" --duration 130s >check.txt 2>&1 &
checker=$!
"${bench[@]}" --rate "$rate" --warm-up 10s --duration 120s --failover --audit 20000 --recall-samples 300 \
	--rewrite-rate 2.7 --waive measured >run.txt 2>&1 &
run=$!
sleep 20
pause "$(leader)" 10
sleep 10
crash gateway-1 10 kept
crash query-1 15 empty
sleep 25
crash "$(leader)" 15 empty
status=0
wait "$run" || status=1
wait "$checker" || status=1
tail -n 22 run.txt check.txt
exit "$status"
