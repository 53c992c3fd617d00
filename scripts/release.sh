#!/usr/bin/env bash
# Builds Linux archives of the command and of the C library, and their checksums, in dist/. It checks that the
# command builds for macOS and the client for Windows. The library is built for each architecture that has a g++
# here, and needs a glibc as new as this machine's.
# Usage: scripts/release.sh [VERSION]
set -euo pipefail
cd "$(dirname "$0")/.."

version=${1:-$(git describe --tags --always --dirty)}
staging_directory=$(mktemp -d)
trap 'rm -rf "$staging_directory"' EXIT
export CGO_ENABLED=0
mkdir -p dist

declare -A triplets=([amd64]=x86_64-linux-gnu [arm64]=aarch64-linux-gnu)
archives=()
for architecture in amd64 arm64; do
  name=ringkv-$version-linux-$architecture
  mkdir "$staging_directory/$name"
  GOOS=linux GOARCH=$architecture go build -trimpath -ldflags "-s -w -X main.version=$version" \
    -o "$staging_directory/$name/ringkv" ./cmd/ringkv
  cp -R README.md docs deploy "$staging_directory/$name"
  tar -czf "dist/$name.tar.gz" -C "$staging_directory" "$name"
  archives+=("$name.tar.gz")

  triplet=${triplets[$architecture]}
  compiler=$(command -v "$triplet-g++" || true)
  if [ -z "$compiler" ] && [ "$architecture" != "$(go env GOHOSTARCH)" ]; then
    echo "skipped the C library for $architecture: $triplet-g++ is not installed" >&2
    continue
  fi
  GOARCH=$architecture CC=${compiler:+$triplet-gcc} CXX=$compiler scripts/build-library.sh "$staging_directory/lib$name" "$version"
  tar -czf "dist/lib$name.tar.gz" -C "$staging_directory" "lib$name"
  archives+=("lib$name.tar.gz")
done
GOOS=darwin GOARCH=arm64 go build -o /dev/null ./cmd/ringkv
GOOS=windows GOARCH=amd64 go build .

cd dist
sha256sum "${archives[@]}" | tee "ringkv-$version.sha256"
