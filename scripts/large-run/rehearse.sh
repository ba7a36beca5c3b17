#!/usr/bin/env bash
# Rehearses the steps of step.sh on one machine. Each host is a network namespace, so nothing is exposed. It shows that
# the steps work, and says nothing of speed: the limits on latency and compaction are waived. It causes no delay or
# loss, and a kill stands in for the power cut. The fault suite has those.
#
#   [PLAN=NAME] scripts/large-run/rehearse.sh TIDEWATER FOLDER [ROWS [RATE]]
#
#   full     the default: trials, drains, six of the eight faults, and real traffic
#   wide     768 dimensions in three zones, of which one is cut off and another killed
#   growth   a loaded cluster gains query nodes and stateless gateways, and its index nodes give up the query role
#
# Half of the rows are imported, unless IMPORT_ROWS gives another number.
# The plans and faults are called by name, which the linter cannot follow.
# shellcheck disable=SC2317
set -euo pipefail
if [[ -z ${REHEARSING:-} ]]; then
	REHEARSING=1 exec unshare --map-root-user --net --pid --fork --kill-child --mount-proc "$0" "$@"
fi
here=$(dirname "$(realpath "$0")")
tidewater=$(realpath "${1:?usage: $0 TIDEWATER FOLDER [ROWS [RATE]]}") folder=$(realpath -m "${2:?}") rows=${3:-60000} rate=${4:-50}
mkdir "$folder"
cd "$folder"

at() { echo "${@/#/10.9.0.}"; }
cat >layout.sh <<EOT
TIDEWATER=$tidewater WORK=$folder/work/\$HOST RESULTS=$folder/results/\$HOST
export TIDEWATER_SEAL=8000,2s # Small seals make small regions, and so several.
AWS_ACCESS_KEY_ID=trial AWS_SECRET_ACCESS_KEY=trial-secret
STORES="$(at 1 2 3)" STREAMS="$(at 4 5 6 7)" GATEWAYS="$(at 8 9 19)" QUERIES="$(at 10 11 12 13)"
INDEXERS="$(at 14)" LOADERS="$(at 15)" GENERATORS="$(at 16 17)" CHECKER="$(at 18)" LOAD_GATEWAYS=1
ROWS=$rows IMPORT_ROWS=${IMPORT_ROWS:-$((rows / 2))} API_PORT=7540 SHARDS=4 RATE=$rate
WARM_UP=4 WINDOW=90 REAL_WINDOW=10 INTERVAL=2 PROFILE_SECONDS=2 EDIT_RATE=10 MARKET_ROWS=5000 MARKET_RATE=10 CHECK_FLAGS="--rows 1000"
JUDGE="--audit 5000 --recall-samples 100 --waive strong,session,bounded,inserts,deletes,edits,steady,compaction"
EOT

hosts=({1..19}) namespaces=()
ip link add switch up type bridge
for n in "${hosts[@]}"; do
	unshare --net sleep infinity &
	namespaces[n]=$!
	until [[ $(readlink "/proc/$!/ns/net") != "$(readlink /proc/self/ns/net)" ]]; do sleep 0.01; done
	ip link add "port$n" up master switch type veth peer name eth0 netns $!
	nsenter --net --target $! sh -c "ip link set lo up && ip link set eth0 up && ip address add $(at "$n")/24 dev eth0"
done

inside() { nsenter --net --target "${namespaces[$1]}" "${@:2}"; }
on() { HOST=$(at "$1") inside "$1" "$here/step.sh" layout.sh "${@:2}"; }
everywhere() {
	echo "$(date +%T) $*"
	local n step steps=() status=0
	for n in "${hosts[@]}"; do
		on "$n" "$@" &
		steps+=($!)
	done
	for step in "${steps[@]}"; do
		wait "$step" || status=1
	done
	return "$status"
}

signal() { kill "-$2" "$(cat "work/$(at "$1")/node.pid")"; }
pause() { signal "$1" STOP && sleep 3 && signal "$1" CONT; }
crash() { signal "$1" KILL && sleep 3 && on "$1" restart "${@:2}"; }
cut_off() { ip link set "port$1" nomaster && sleep 3 && ip link set "port$1" master switch; }
destroy() {
	on "$1" collect
	signal "$1" KILL
	on "$1" stop
	mv "results/$(at "$1")" results/destroyed
	rm -rf "work/$(at "$1")"
	sleep 3
	on "$1" restart
}
# find_host PATTERN prints the number of a stream node whose line from the step leaders matches.
find_host() { on 16 leaders | grep -E "$1" | sed -nE '1s/^10\.9\.0\.([0-9]+):.*/\1/p'; }
leader() { find_host 'leader_of:[^ ]*bench'; }
fault() {
	echo "$(date +%T) fault: $*"
	"$@"
	sleep 6
}

load() {
	everywhere start
	everywhere load
	everywhere await load
}

status=0
# window COMMAND... measures while the command causes faults.
window() {
	everywhere measure
	sleep 10
	"$@"
	everywhere await measure || status=1
	everywhere check || status=1
}

plan_full() {
	load
	everywhere age
	sleep 5
	everywhere upgrade "$(at 4)" "$(at 8)" "$(at 10)"
	everywhere age $((2 * rate)) --soak
	everywhere retire "$(at 12)" "$(at 13)" "$(at 19)"
	everywhere rejoin "$(at 12)"
	everywhere age "$rate"
	everywhere watch 3
	window faults_full
	everywhere real
	everywhere await real || status=1
}
faults_full() {
	fault pause "$(leader)"
	fault crash 9
	fault cut_off "$(leader)"
	fault crash 10 empty
	fault crash "$(find_host coordinator:true)"
	fault destroy "$(leader)"
}

# A host's zone is its number modulo three. The store and the clients are in none.
plan_wide() {
	cat >>layout.sh <<-EOT
		CATALOGUE="--dim 768 --text" ZONE=zone-\$((\${HOST##*.} % 3)) LOADERS=
		STREAMS="$(at 4 5 6)" GATEWAYS="$(at 8 9 19)" QUERIES="$(at 10 11 12)" INDEXERS="$(at 13 14 15)"
	EOT
	load
	everywhere age
	everywhere settle
	window faults_wide
}
faults_wide() {
	fault cut_off_zone 4 10 13 19
	fault crash_zone 5 8 11 14
}
# The hosts of a zone that is cut off still reach one another.
cut_off_zone() {
	ip link add island up type bridge
	for n; do ip link set "port$n" master island; done
	sleep 20
	for n; do ip link set "port$n" master switch; done
}
crash_zone() {
	for n; do signal "$n" KILL; done
	sleep 20
	for n; do on "$n" restart; done
}

plan_growth() {
	cat >>layout.sh <<-EOT
		METAS="$(at 7)" STREAMS="$(at 4 5 6)" INDEXERS="$(at 14 15)" QUERIES="$(at 14 15)" LOADERS= GATEWAYS="$(at 7)"
		READ_REPLICA=remote BRIEF="$(at 9 11 12 13 19)"
	EOT
	load
	echo "QUERIES=\"$(at 10 11 12 13 14 15)\"" >>layout.sh
	everywhere start
	everywhere settle
	echo "QUERIES=\"$(at 10 11 12 13)\" GATEWAYS=\"$(at 8 9 19)\"" >>layout.sh
	for n in 14 15; do # one at a time, so that the other can seal
		everywhere retire "$(at "$n")"
		everywhere rejoin "$(at "$n")"
	done
	everywhere upgrade "$(at 7)"
	everywhere age $((rate / 5))
	sleep 5
	everywhere rest
	everywhere settle
	everywhere age "$rate"
	window faults_growth
}
faults_growth() {
	fault crash 11 empty
	fault pause 12
	fault crash 9
	fault pause "$(leader)"
	fault crash 14
}

"plan_${PLAN:-full}"
everywhere collect
"$here/breakdown.py" results >breakdown.md
"$here/slowest.py" --top 8 results
everywhere stop
echo "The rehearsal ended with status $status."
exit "$status"
