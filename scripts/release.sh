#!/usr/bin/env bash
# release.sh FOLDER [OS/ARCH...]: builds an archive for each platform, and a file of their checksums.
set -euo pipefail
mkdir -p "$1"
out=$(cd "$1" && pwd)
shift
(($#)) || set -- linux/amd64 linux/arm64 darwin/amd64 darwin/arm64
cd "$(dirname "$0")/.."

version=${VERSION:-$(git describe --tags --always --dirty)}
if git describe --tags --exact-match >/dev/null 2>&1; then
	go test ./test/houserules -run TestReleasedMessages -freeze
	if [[ $(git status --porcelain test/houserules) ]]; then
		echo "a release must record its messages: commit the new file in test/houserules/testdata, and tag that commit" >&2
		exit 1
	fi
fi
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
archives=()
for platform; do
	name=tidewater-$version-${platform/\//-}
	GOOS=${platform%/*} GOARCH=${platform#*/} CGO_ENABLED=0 \
		go build -trimpath -ldflags "-X github.com/parcelbright/tidewater/internal/base/build.releaseVersion=$version" -o "$work/$name/tidewater" ./cmd/tidewater
	go run ./tools/manual "$work/$name"
	tar -C "$work" -czf "$out/$name.tar.gz" "$name"
	archives+=("$name.tar.gz")
done
cd "$out"
shasum -a 256 "${archives[@]}" | tee SHA256SUMS
