#!/usr/bin/env bash
# Upgrades a cluster from OLD_COMMIT to the working tree, one node at a time, under load from the Go client,
# the agent and the C library of OLD_COMMIT. The clients of the working tree join after the last node, and each node restarts again.
# Any failed call or wrong answer fails it. It uses the ports from 17001 on loopback.
# Usage: run.sh OLD_COMMIT [NODE_COUNT [SIGNAL]]
set -euo pipefail
cd "$(dirname "$0")"
client_sources=("$PWD"/*.go)
cd ../../../..
old_commit=$1 node_count=${2:-5} signal=${3:-TERM}
directory=$(mktemp -d)
trap 'status=$?; kill $(jobs -p) 2>/dev/null || true; wait; [ $status -eq 0 ] && rm -r "$directory" || echo "logs: $directory"' EXIT

# build_release SOURCE_DIRECTORY RELEASE
build_release() (
  cd "$1"
  output="$directory/$2"
  go build -trimpath -o "$output/" ./cmd/ringkv
  go build -trimpath -o "$output/upgrade" "${client_sources[@]}"
  go build -trimpath -buildmode=c-shared -o "$output/libringkv.so" ./libringkv
  c++ -std=c++17 -pthread -Ilibringkv -o "$output/library_host" "$(find . -path '*/library_host/host.cc' -print -quit)" -L"$output" -lringkv -Wl,-rpath,"$output"
)

list_addresses() { seq -s, -f '127.0.0.1:%g' "$1" $(($1 + $2 - 1)); }

# start_node RELEASE PORT JOIN_ADDRESSES
start_node() {
  "$directory/$1/ringkv" node --data-dir "$directory/node-$2" --listen "127.0.0.1:$2" --join "$3" 2>>"$directory/node-$2.log" &
  node_ids[$2]=$!
}

# restart_node PORT replaces a node by one of the working tree.
restart_node() {
  echo "$(date +%T) restarting 127.0.0.1:$1"
  kill -"$signal" "${node_ids[$1]}"
  wait "${node_ids[$1]}" || [ "$signal" != TERM ]
  start_node new "$1" "$addresses"
  run_command new status --wait
}

# start_clients RELEASE
start_clients() {
  "$directory/$1/ringkv" agent --cluster "$addresses" --listen "unix:$directory/$1-agent.socket" 2>"$directory/$1-agent.log" &
  "$directory/$1/library_host" "$directory/$1-library.socket" "$addresses" &
  until [ -S "$directory/$1-agent.socket" ] && [ -S "$directory/$1-library.socket" ]; do sleep 0.2; done
  "$directory/$1/upgrade" "$1" "$addresses" "$directory/$1"-{agent,library}.socket &
  client_ids+=($!)
}

run_command() { "$directory/$1/ringkv" "${@:2}" --cluster "$addresses" >>"$directory/commands.log"; }

mkdir "$directory/source"
git archive "$old_commit" | tar -x -C "$directory/source"
build_release "$directory/source" old
build_release . new

addresses=$(list_addresses 17001 "$node_count")
ports=$(seq 17001 $((17000 + node_count)))
for port in $ports; do start_node old "$port" "$addresses"; done
run_command old init --timeout 60s
start_clients old
sleep 4
run_command old export "$directory/old.backup"

for port in $(shuf <<<"$ports"); do
  restart_node "$port"
  run_command old status
  run_command new export "$directory/$port.backup"
  sleep 4
done
start_clients new
sleep 10
for port in $ports; do restart_node "$port"; done
run_command old export "$directory/new.backup"

kill "${client_ids[@]}"
for client_id in "${client_ids[@]}"; do wait "$client_id"; done
run_command new verify

# Each backup imports into a new cluster.
addresses=$(list_addresses 17101 3)
for port in 17101 17102 17103; do start_node new "$port" "$addresses"; done
run_command new init --timeout 60s
for backup in "$directory"/*.backup; do
  run_command new import --force --merge "$backup"
  # The scan must reflect the import, which another client wrote.
  sleep 1
  "$directory/new/upgrade" imported "$addresses"
done
echo "no call failed"
