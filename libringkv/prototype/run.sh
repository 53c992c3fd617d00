#!/usr/bin/env bash
# Prints the tick time of each design. With TRACE set, prints the reading thread's system calls instead.
set -euo pipefail
cd "$(dirname "$0")"
output=$(mktemp -d -p /dev/shm)
trap 'rm -r "$output"' EXIT
go build -o "$output/publisher" .
go build -buildmode=c-shared -o "$output/libprototype.so" .
cc -O2 -I"$output" -o "$output/tick" driver/tick.c "$output/libprototype.so"
"$output/publisher" "$output/view" 14s | {
  read -r addresses
  for mode in go cgo cgo-batch shared-copy shared; do
    ${TRACE:+strace -o "$output/trace"} "$output/tick" "$mode" "$addresses" "$output/view"
    [ -z "${TRACE:-}" ] || sed -n '/^getppid/,/^getppid/p' "$output/trace" | cut -d'(' -f1 | grep -v -e getppid -e nanosleep | sort | uniq -c || true
  done
}
