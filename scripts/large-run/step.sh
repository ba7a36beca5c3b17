#!/usr/bin/env bash
# Takes one step of a large run. Give the same command on every machine, and each does its own part.
#
#   scripts/large-run/step.sh LAYOUT STEP [ARGUMENT...]
#
#   start                 the store and the nodes; it starts only what is not running, so it also grows a cluster
#   load                  begin to load the rows, or carry on
#   age [RATE [FLAG...]]  retire the loaders, start the other gateways, and send traffic for an hour. With a rate it
#                         replaces the traffic that is running, and with --soak that deletes as many rows as it adds
#   rest                  stop that traffic
#   settle [S]            wait for the regions to stop moving, for at most S seconds (default 540)
#   retire HOST...        drain some nodes and stop them; rejoin undoes that, with the roles that the layout then gives
#   upgrade [HOST...]     stop some nodes, or all, and start them with the program and the layout as they now are
#   mark NAME             begin a phase of that name, and record every node's metrics; load, age and measure mark their own
#   measure [FLAG...]     the judged window, with the promise check beside it; ageing then resumes
#   real                  five minutes with edits, bans, filters and no retry IDs; ageing then resumes
#   await STEP [S]        wait for load, measure or real to end, for at most S seconds (default 540), and show how it stands
#   watch                 the latest intervals, and how the regions lie
#   check                 the verdicts; it fails unless the window and the promise check have both passed
#   profile               processor and allocation profiles of each node
#   collect               put everything worth keeping in RESULTS, for breakdown.py, slowest.py and people
#   stop                  end all that these steps have started
#
# For faults: leaders says who leads what, and restart [empty] starts this machine's node without waiting.
#
# LAYOUT is a shell file that sets the variables below, and rehearse.sh writes one. Nothing is secured, so use a network that you trust.
# Steps and jobs are called by their names, which the linter cannot follow.
# shellcheck disable=SC2317,SC2119,SC2120
set -euo pipefail
self=$(realpath "$0") layout=$(realpath "${1:?usage: $0 LAYOUT STEP [ARGUMENT...]}") step=${2:?}
here=$(dirname "$self")
shift 2
# shellcheck source=/dev/null
source "$layout"

: "${HOST:?this machine, as the others call it}" "${TIDEWATER:?the program}" "${AWS_ACCESS_KEY_ID:?}" "${AWS_SECRET_ACCESS_KEY:?}"
: "${WORK:?a folder for data and logs}" "${RESULTS:?a folder for what is kept}" "${LOG_DISK:=$WORK}" # A stream node's data goes there.
# Lists of hosts. The first store keeps the directory. A node has the role of every list that it is in.
: "${STORES:?}" "${STREAMS:?}" "${GATEWAYS:?}" "${QUERIES:?}" "${INDEXERS:?}" "${GENERATORS:?}" "${CHECKER:?}"
: "${METAS:=}"            # by default, the first three stream nodes
: "${BRIEF:=}"            # those that keep only about 100 kB of results, since there are hundreds
: "${ZONE:=}"             # of this machine
: "${READ_REPLICA:=local}"
: "${LOADERS:=}"          # further index nodes, for the load alone
: "${LOAD_GATEWAYS:=3}"   # so many take the load, since the leaders send every row to each
: "${IMPORT_ROWS:=0}"     # so many of the rows are loaded by bulk import
: "${ROWS:?}" "${SHARDS:?}" "${RATE:?}" "${CATALOGUE:=}" # more flags for the data, such as --dim 768 --text
: "${WARM_UP:=60}" "${WINDOW:=1800}" "${REAL_WINDOW:=300}" "${INTERVAL:=10}" "${PROFILE_SECONDS:=20}"
: "${JUDGE:=--rewrite-rate 2.3 --audit 100000 --recall-samples 500}"
: "${EDIT_RATE:=1000}" "${MARKET_ROWS:=1000000}" "${MARKET_RATE:=500}" "${SLOW_QUERY:=80ms}" "${CHECK_FLAGS:=}" "${API_PORT:=19530}" "${NODE_FLAGS:=}"
export AWS_ACCESS_KEY_ID AWS_SECRET_ACCESS_KEY

read -ra stores <<<"$STORES"
read -ra streams <<<"$STREAMS"
read -ra gateways <<<"$GATEWAYS"
read -ra generators <<<"$GENERATORS"
read -ra metas <<<"${METAS:-${streams[*]:0:3}}"
store="s3://tidewater?$(printf 'endpoint=http://%s:3333&' "${stores[@]:1}")" store=${store%&}
mkdir -p "$WORK" "$RESULTS"
cd "$WORK"

among() { [[ " $* " == *" $HOST "* ]]; }
leads_generators() { among "${generators[0]}"; }
with_port() { printf "%s:$1\n" "${@:2}" | paste -sd,; }
ready() { [[ $(curl -sm 2 "http://$1:7531/status" | tr -d ' \t\n') == *'"ready":true'* ]]; }

roles() {
	{
		! among "${metas[@]}" || echo meta
		! among "$STREAMS" || echo stream
		! among "$GATEWAYS" || echo gateway
		! among "$QUERIES" || echo query
		! among "$INDEXERS $LOADERS" || echo index
	} | paste -sd,
}
role=$(roles)

# any_node prints the status address of a node that answers.
any_node() {
	for host in "${gateways[@]:0:3}" "${metas[@]}"; do
		if ready "$host"; then
			echo "$host:7531"
			return
		fi
	done
	return 1
}

# within SECONDS COMMAND... repeats a command until it succeeds.
within() {
	local deadline=$((SECONDS + $1))
	until "${@:2}"; do
		if ((SECONDS > deadline)); then
			echo "not yet: ${*:2}" >&2
			return 1
		fi
		sleep 0.2
	done
}

# A program is known by a lock that it holds, since its number may be reused once a fault has killed it.
ended() { flock -sn "$1.lock" true; }

# detach NAME LOG COMMAND... starts a program that outlives this step, unless it is running.
detach() {
	(
		flock -w 0.3 9 || exit 0
		setsid "${@:3}" </dev/null >>"$2" 2>&1 &
		echo $! >"$1.pid"
	) 9>"$1.lock"
}

# end NAME stops a program and its children, and waits for them.
end() {
	ended "$1" || kill -TERM -- "-$(cat "$1.pid")"
	within 120 ended "$1"
}

# job NAME [ARGUMENT...] carries out job_NAME in the background.
job() {
	! ended "$1" || rm -f "$1.status"
	detach "$1" "$RESULTS/$1.txt" "$self" "$layout" job "$@"
}
step_job() {
	local status=0
	"job_$1" "${@:2}" || status=$?
	echo "$status" >"$1.status"
}

# bench FLAG... replaces the shell with this generator's part of the benchmark.
bench() {
	local part
	for part in "${!generators[@]}"; do
		[[ ${generators[part]} != "$HOST" ]] || break
	done
	exec "$TIDEWATER" bench --discover "$(any_node)" --parts "${#generators[@]}" --part "$part" --meet "${generators[0]}:7600" \
		--state bench.state --skip-compaction --interval "${INTERVAL}s" "$@"
}

# traffic FLAG... starts at once, since compaction rushes after six seconds without writes.
traffic() { bench --rate "$RATE" --max-wait 200ms --waive measured "$@"; }

watch_machine() { detach machine machine.log "$here/machine.py" 1 ${role:+"$HOST:7531" node.pid}; }

step_restart() {
	local dir=$WORK/node
	! among "$STREAMS" || dir=$LOG_DISK/node
	if [[ ${1:-} == empty ]]; then
		within 10 ended node
		rm -rf "$dir"
	fi
	[[ -n $role && ! -e retired ]] || return 0
	[[ -e node.pid ]] || end machine # It may have been started before this machine had a role.
	watch_machine
	# shellcheck disable=SC2086
	detach node node.log "$TIDEWATER" node --insecure --roles "$role" --name "$HOST" --addr "$HOST:7530" --bind 0.0.0.0 \
		--api "0.0.0.0:$API_PORT" --meta "$(with_port 7530 "${metas[@]}")" --dir "$dir" --store "$store" \
		--zone "$ZONE" --read-replica "$READ_REPLICA" --slow-query "$SLOW_QUERY" $NODE_FLAGS
	among "$BRIEF" || detach metrics metrics.log "$self" "$layout" job metrics
}

step_upgrade() {
	(($# == 0)) || among "$@" || return 0
	end machine
	watch_machine
	! ended node || return 0
	end metrics
	save_metrics
	end node
	step_restart
	within 480 ready "$HOST"
}

# save_metrics [MARK] appends one whole sample, although two may be taken at once.
save_metrics() {
	local sample
	sample=$(curl -sm 5 "http://$HOST:7531/metrics" | grep -v '^#') || true
	printf '# at %(%T %s)T %s\n%s\n' -1 "${1:-}" "$sample" | flock saving.lock gzip >>"$RESULTS/metrics.gz"
}
job_metrics() { while sleep $((6 * INTERVAL)); do save_metrics; done; }

step_mark() {
	echo "$(date +%s) ${1:?a name}" >>"$RESULTS/marks"
	ended node || save_metrics "$1"
}

store_open() {
	for host in "${stores[@]:1}"; do
		curl -sm 2 -o /dev/null "http://$host:3333" || return 1
	done
}

step_start() {
	watch_machine
	if among "$STORES"; then
		detach store store.log "$here/../object-store.sh" --insecure "$HOST" "${stores[0]}" store
		return
	fi
	within 180 store_open
	if leads_generators; then
		within 120 "$TIDEWATER" check-store --races 20 "$store"
	elif [[ -n $role && ! -e retired ]] && ! among "${gateways[@]:LOAD_GATEWAYS}"; then
		step_restart
		within 240 ready "$HOST"
	fi
}

step_load() {
	step_mark load
	! among "$GENERATORS" || job load
}
job_load() {
	local import=()
	((IMPORT_ROWS == 0)) || import=(--import "$store" --import-rows "$IMPORT_ROWS")
	# shellcheck disable=SC2086
	(bench --rows "$ROWS" --shards "$SHARDS" $CATALOGUE "${import[@]}" --loaders 64 --max-wait 5m --duration 0)
}

step_retire() {
	among "$@" && [[ ! -e retired ]] || return 0
	"$TIDEWATER" drain "$HOST" --node "http://$(any_node)" 2>&1 | tail -n 2
	touch retired
	end metrics
	end machine
	end node
}

step_rejoin() {
	among "$@" || return 0
	rm -f retired
	step_restart
	within 240 ready "$HOST"
	"$TIDEWATER" drain --undo "$HOST" --node "http://$(any_node)"
}

step_age() {
	step_mark "age${1:+-$1}"
	if among "$LOADERS"; then
		step_retire "$HOST"
	elif among "$GATEWAYS"; then
		step_restart
	elif among "$GENERATORS"; then
		local deadline=$((SECONDS + 120))
		ended age || deadline=0 # Traffic is being replaced, and must not pause for a gateway that has been retired.
		for host in "${gateways[@]}"; do
			((SECONDS >= deadline)) || within $((deadline - SECONDS)) ready "$host" || true
		done
		if (($# > 0)); then
			echo "--rate $*" >age.flags
			end age
		fi
		age
	fi
}
step_rest() { end age; }
step_settle() {
	leads_generators || return 0
	local node
	node=http://$(any_node)
	settled() { "$TIDEWATER" status --brief --node "$node" &>settled.txt || ! sleep 2; }
	within "${1:-540}" settled || true
	"$TIDEWATER" status --brief --node "$node"
}
age() { detach age "$RESULTS/age.txt" "$self" "$layout" job age; }
job_age() {
	local flags=()
	[[ ! -e age.flags ]] || read -ra flags <age.flags
	traffic --failover --warm-up 0s --duration 1h --recall-samples 0 "${flags[@]}"
}

# judged NAME FLAG... puts a window in the place of the ageing.
judged() {
	local status=0
	end age
	# shellcheck disable=SC2086
	(traffic --warm-up "${WARM_UP}s" --save "$RESULTS/$1.json" $JUDGE "${@:2}") || status=$?
	age
	return "$status"
}

live_gateways() {
	for host in "${gateways[@]}"; do
		! ready "$host" || echo "$host:$API_PORT"
	done | paste -sd,
}

step_measure() {
	end marks
	job marks
	if among "$GENERATORS"; then
		job measure "$@"
		within 120 ended age
		! leads_generators || echo "the window begins at about $(date -d "$WARM_UP seconds" +%T)"
	elif among "$CHECKER"; then
		job measure
	elif ! ended node && ! among "$BRIEF"; then
		job profiles
	fi
}
job_measure() {
	if among "$GENERATORS"; then
		judged measure --failover --duration "${WINDOW}s" "$@"
	else
		# shellcheck disable=SC2086
		"$TIDEWATER" check --address "$(live_gateways)" --duration "$((WARM_UP + WINDOW + 2 * INTERVAL))s" $CHECK_FLAGS
	fi
}

job_marks() {
	sleep "$WARM_UP"
	step_mark window
	sleep "$WINDOW"
	step_mark after
}

# job_profiles takes one before the faults, and one after them.
job_profiles() {
	sleep $((WARM_UP + WINDOW / 30))
	step_profile
	sleep $((WINDOW * 3 / 4))
	step_profile
}
step_profile() { ended node || "$here/profile.sh" "$RESULTS/profile-$(date +%H%M%S)" "$PROFILE_SECONDS" "$HOST=$HOST:7531"; }

step_real() { ! among "$GENERATORS $CHECKER" || job real; }
job_real() {
	if among "$GENERATORS"; then
		judged real --as-pymilvus --edit-rate "$EDIT_RATE" --duration "${REAL_WINDOW}s"
		return
	fi
	# The large collection has no fields to filter by, and its ledger knows nothing of bans, so these are of keys beyond it.
	local node status=0 deadline=$((SECONDS + WARM_UP + REAL_WINDOW))
	node=http://$(any_node)
	"$TIDEWATER" bench --address "$(live_gateways)" --collection market --replace --workload marketplace --rows "$MARKET_ROWS" \
		--rate "$MARKET_RATE" --skip-compaction --max-wait 10s --duration "${REAL_WINDOW}s" --recall-samples 100 --waive compaction &
	while ((SECONDS < deadline)); do
		"$TIDEWATER" ban bench $((10 ** 15 + $(date +%s))) --reason trial --node "$node" || status=1
		sleep 4
	done
	wait $! && return "$status"
}

step_await() {
	[[ -e $1.lock ]] || return 0
	local status=0
	within "${2:-540}" ended "$1" || status=2
	if leads_generators || among "$CHECKER"; then
		tail -n 12 "$RESULTS/$1.txt"
	fi
	((status == 0)) || return "$status"
	[[ $(cat "$1.status") == 0 ]]
}

step_watch() {
	leads_generators || return 0
	# shellcheck disable=SC2012
	tail -n "${1:-12}" "$(ls -t "$RESULTS"/{load,age,measure,real}.txt 2>/dev/null | head -n 1)"
	"$TIDEWATER" status --brief --node "http://$(any_node)" || true
}

step_leaders() { ! leads_generators || "$here/leaders.sh" "${streams[@]/%/:7531}"; }

step_check() {
	leads_generators || among "$CHECKER" || return 0
	tail -n 48 "$RESULTS/measure.txt"
	ended measure && [[ $(cat measure.status) == 0 ]]
}

step_collect() {
	echo "$HOST ${role:-none}" >"$RESULTS/host"
	local seconds=20000 lines=30000 slow=1000000
	! among "$BRIEF" || seconds=900 lines=100 slow=200
	tail -n "$seconds" machine.log | gzip >"$RESULTS/machine.gz"
	[[ ! -e store.log ]] || tail -n 500 store.log | gzip >"$RESULTS/store.gz"
	[[ -e node.log ]] || return 0
	ended node || save_metrics
	{ grep -aF '"msg":"slow query"' node.log || true; } | tail -n "$slow" | gzip >"$RESULTS/slow.gz"
	{ grep -avF '"msg":"slow query"' node.log || true; } | tail -n "$lines" | gzip >"$RESULTS/node.gz"
}

step_stop() {
	for name in load measure real age marks profiles metrics node store machine; do
		end "$name"
	done
}

if ! declare -F "step_$step" >/dev/null; then
	echo "there is no step $step" >&2
	exit 2
fi
"step_$step" "$@"
