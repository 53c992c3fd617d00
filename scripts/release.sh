#!/usr/bin/env bash
# Builds static Linux archives and their checksums in dist/, and checks that the
# command builds for macOS and the client for Windows.
# Usage: scripts/release.sh [VERSION]
set -euo pipefail
cd "$(dirname "$0")/.."

version=${1:-$(git describe --tags --always --dirty)}
staging_directory=$(mktemp -d)
trap 'rm -rf "$staging_directory"' EXIT
export CGO_ENABLED=0
mkdir -p dist

archives=()
for architecture in amd64 arm64; do
  name=ringkv-$version-linux-$architecture
  mkdir "$staging_directory/$name"
  GOOS=linux GOARCH=$architecture go build -trimpath -ldflags "-s -w -X main.version=$version" \
    -o "$staging_directory/$name/ringkv" ./cmd/ringkv
  cp -R README.md docs deploy "$staging_directory/$name"
  tar -czf "dist/$name.tar.gz" -C "$staging_directory" "$name"
  archives+=("$name.tar.gz")
done
GOOS=darwin GOARCH=arm64 go build -o /dev/null ./cmd/ringkv
GOOS=windows GOARCH=amd64 go build .

cd dist
sha256sum "${archives[@]}" | tee "ringkv-$version.sha256"
