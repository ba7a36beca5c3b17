#!/usr/bin/env bash
# Runs one machine's part of an S3 server (SeaweedFS), for a cluster whose
# machines share no folder. Run it on each storage machine, in the foreground:
#
#   scripts/object-store.sh --insecure THIS_HOST FIRST_HOST DIR
#
# It listens on every interface, and only its S3 port asks for keys. Anybody who
# reaches the others can read, change and delete every object, so you must say --insecure.
#
# Every machine stores data and serves S3 on port 3333. The first also keeps the
# directory of objects, so this store is for trials: it does not survive that
# machine's loss. Puts are synced to disk before they are acknowledged.
#
# In a large store, leave the first machine out of the nodes' endpoints.
#
# It needs AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, as the nodes do, and the
# program that `make tools` builds (or WEED). Set BUCKET if it is not tidewater.
# Give the nodes
#
#   --store 's3://tidewater?endpoint=http://HOST1:3333&endpoint=http://HOST2:3333'
set -euo pipefail
if [[ ${1:-} != --insecure ]]; then
	echo "this store lets anybody who reaches its ports read, change and delete every object without keys." \
		"On a network that you trust, run: $0 --insecure THIS_HOST FIRST_HOST DIR" >&2
	exit 2
fi
shift
host=${1:?usage: $0 --insecure THIS_HOST FIRST_HOST DIR} first=${2:?} dir=${3:?}
: "${AWS_ACCESS_KEY_ID:?}" "${AWS_SECRET_ACCESS_KEY:?}"
weed=$(realpath "${WEED:-$(dirname "$0")/../.tools/weed}")
master=$first:3330 filer=$first:3332 bucket=${BUCKET:-tidewater}
mkdir -p "$dir"/{master,volume,filer}
cd "$dir"
trap 'kill $(jobs -p) 2>/dev/null' EXIT

if [[ $host == "$first" ]]; then
	# Deleted space comes back a volume at a time, so they are small.
	"$weed" master -ip="$host" -ip.bind=0.0.0.0 -port=3330 -mdir=master -peers=none -telemetry=false \
		-volumeSizeLimitMB=256 -defaultReplication=000 -maxParallelVacuumPerServer=2 &
	# The master's own sweeps are minutes apart whatever it is told, and a bulk load
	# rewrites each row several times in less.
	while sleep 10; do
		curl -s -o /dev/null "http://$master/vol/vacuum?garbageThreshold=0.35" || true
	done &
	# Whole chunks are fetched together, but the ends of a range 256 KB at a time.
	# Small chunks keep those ends short.
	"$weed" filer -ip="$host" -ip.bind=0.0.0.0 -port=3332 -master="$master" -defaultStoreDir=filer -maxMB=2 &
fi
"$weed" volume -ip="$host" -ip.bind=0.0.0.0 -port=3331 -dir=volume -max=0 -minFreeSpace=1GiB -master="$master" &

# S3 opens only once fsync is on, so that no object is ever written without it.
until echo 'fs.configure -locationPrefix=/buckets/ -fsync -apply' |
	HOME=$PWD timeout 10 "$weed" shell -master="$master" -filer="$filer" 2>/dev/null | grep -q fsync; do
	sleep 1
done
# Each needs an -ip of its own. The master tells only one server of each name how
# to lock an object, and the others' puts then do not exclude that one's.
"$weed" s3 -ip="$host" -ip.bind=0.0.0.0 -port=3333 -port.iceberg=0 -port.lance=0 -filer="$filer" &

# The master adds seven volumes at random once all are full, so at any moment a
# few machines would take all the writes. Each keeps some open volumes of its own.
wanted=3
[[ $host != "$first" ]] || wanted=1
while sleep 2; do
	open=$(find volume -name "${bucket}_*.dat" -size -200M | wc -l) || continue
	((open >= wanted)) || curl -sm 10 -o /dev/null \
		"http://$master/vol/grow?collection=$bucket&dataNode=$host:3331&count=$((wanted - open))" || true
done &
wait -n
