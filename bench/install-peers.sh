#!/usr/bin/env bash
# Installs the measured versions of the other stores, by default all three, into DIRECTORY/bin. Needs Go and micromamba.
set -euo pipefail
directory=$(realpath -m "${1:?usage: install-peers.sh DIRECTORY [valkey] [nats] [etcd]}")
shift
[ $# -gt 0 ] || set -- valkey nats etcd

for store; do
  case $store in
  valkey)
    [ -x "$directory/bin/valkey-server" ] || micromamba create --quiet --yes --prefix "$directory" --channel conda-forge valkey-server=9.1
    ;;
  nats)
    GOBIN="$directory/bin" go install github.com/nats-io/nats-server/v2@v2.15.3
    ;;
  etcd)
    # etcd's go.mod has replace directives, so it builds only as a dependency.
    module=$(mktemp -d)
    trap 'rm -rf "$module"' EXIT
    go -C "$module" mod init etcd-build
    go -C "$module" get go.etcd.io/etcd/server/v3@v3.7.4
    go -C "$module" build -mod=mod -o "$directory/bin/etcd" go.etcd.io/etcd/server/v3
    ;;
  *)
    echo "install-peers.sh: unknown store \"$store\", expected valkey, nats or etcd" >&2
    exit 2
    ;;
  esac
done
