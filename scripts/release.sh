#!/usr/bin/env bash
# release.sh FOLDER [OS/ARCH...]: builds an archive for each platform, and a file of their checksums.
set -euo pipefail
mkdir -p "$1"
out=$(cd "$1" && pwd)
shift
(($#)) || set -- linux/amd64 linux/arm64 darwin/amd64 darwin/arm64
cd "$(dirname "$0")/.."

version=${VERSION:-$(git describe --tags --always --dirty)}
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
archives=()
for platform; do
	name=tidewater-$version-${platform/\//-}
	GOOS=${platform%/*} GOARCH=${platform#*/} CGO_ENABLED=0 \
		go build -trimpath -ldflags "-X main.releaseVersion=$version" -o "$work/$name/tidewater" ./cmd/tidewater
	cp -R README.md CHANGELOG.md LICENSE docs deploy "$work/$name"
	tar -C "$work" -czf "$out/$name.tar.gz" "$name"
	archives+=("$name.tar.gz")
done
cd "$out"
shasum -a 256 "${archives[@]}" | tee SHA256SUMS
