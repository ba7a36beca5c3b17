# What tidewater-run.sh and milvus-run.sh share; source it with the server's core
# count. It builds tidewater in a scratch folder, divides the cores, and stops
# the server and removes the folder on exit.

count=${1:?usage: $0 CORES [bench flags...]}
mapfile -t cores < <(
	taskset -cp $$ | sed 's/.*: //' | tr , '\n' | while IFS=- read -r first last; do seq "$first" "${last:-$first}"; done
)
spare=$((${#cores[@]} - count))
if ((spare < 1)); then
	echo "the server wants $count cores and the load generator at least one, but there are only ${#cores[@]}" >&2
	exit 2
fi
server_cores=$(IFS=,; echo "${cores[*]:spare}")
bench_cores=$(IFS=,; echo "${cores[*]:0:spare}")
port=${PORT:-19530}
work=$(mktemp -d)
server=

clean_up() {
	if [[ $server ]] && kill "$server" 2>/dev/null; then wait "$server" || true; fi
	rm -rf "$work"
}
trap clean_up EXIT

go build -C "$(dirname "${BASH_SOURCE[0]}")/.." -o "$work/tidewater" ./cmd/tidewater

# start_server READY_FILE COMMAND... returns once COMMAND has written READY_FILE.
start_server() {
	taskset -c "$server_cores" "${@:2}" >"$work/server.log" 2>&1 &
	server=$!
	until [[ -s $1 ]]; do
		if ! kill -0 "$server" 2>/dev/null; then
			cat "$work/server.log" >&2
			exit 1
		fi
		sleep 0.2
	done
}

run_bench() { taskset -c "$bench_cores" "$work/tidewater" bench "$@"; }
