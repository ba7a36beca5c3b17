#!/usr/bin/env bash
# Runs one machine's part of an S3 server (SeaweedFS), for a cluster whose
# machines share no folder. Run it on each storage machine, in the foreground:
#
#   scripts/object-store.sh THIS_HOST FIRST_HOST DIR
#
# Every machine stores data and serves S3 on port 3333. The first also keeps the
# directory of objects, so this store is for trials: it does not survive that
# machine's loss. Puts are synced to disk before they are acknowledged.
#
# It needs AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, as the nodes do, and the
# program that `make tools` builds (or WEED). Give the nodes
#
#   --store 's3://tidewater?endpoint=http://HOST1:3333&endpoint=http://HOST2:3333'
set -euo pipefail
host=${1:?usage: $0 THIS_HOST FIRST_HOST DIR} first=${2:?} dir=${3:?}
: "${AWS_ACCESS_KEY_ID:?}" "${AWS_SECRET_ACCESS_KEY:?}"
weed=$(realpath "${WEED:-$(dirname "$0")/../.tools/weed}")
master=$first:3330 filer=$first:3332
mkdir -p "$dir"/{master,volume,filer}
cd "$dir"
trap 'kill $(jobs -p) 2>/dev/null' EXIT

if [[ $host == "$first" ]]; then
	# Small volumes spread evenly, and give back deleted space sooner.
	"$weed" master -ip="$host" -ip.bind=0.0.0.0 -port=3330 -mdir=master -peers=none \
		-volumeSizeLimitMB=512 -defaultReplication=000 -telemetry=false &
	"$weed" filer -ip="$host" -ip.bind=0.0.0.0 -port=3332 -master="$master" -defaultStoreDir=filer &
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

# SeaweedFS would give back deleted space only every quarter of an hour, and a
# bulk load rewrites each row several times in less.
while sleep 30; do
	[[ $host != "$first" ]] || printf 'lock\nvolume.vacuum -garbageThreshold 0.4\nunlock\n' |
		HOME=$PWD "$weed" shell -master="$master" -filer="$filer" >/dev/null || true
done &
wait -n
