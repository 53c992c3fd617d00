#!/usr/bin/env bash
# Compares this checkout with release 0.4 and Valkey, for the table in docs/performance.md. Prints one summary for each run.
# Repeat a run whose steal is over 3%.
# It needs an idle Linux machine with 32 CPUs, Go, micromamba, and a checkout of 0b590d3 as RELEASE_SOURCE.
set -euo pipefail
usage='usage: compare.sh build DIRECTORY RELEASE_SOURCE | compare.sh run DIRECTORY [ROUNDS] [pinned|shared]'
command=${1:?$usage}
directory=$(realpath -m "${2:?$usage}")
bench=$(dirname "$(realpath "$0")")

# build_binaries SOURCE NAME writes ringkv and ringkv-bench to $directory/NAME. The client library is compiled into the latter.
build_binaries() {
  go -C "$1" build -buildvcs=false -o "$directory/$2/" ./cmd/ringkv
  go -C "$1/bench" build -buildvcs=false -mod=mod -o "$directory/$2/" ./cmd/ringkv-bench
}

# build_release SOURCE gives a copy of the release this checkout's values and pacing, so that all stores get the same load.
build_release() {
  local copy=$directory/release-source
  rm -rf "$copy"
  cp -R "$1" "$copy"
  cp -R "$bench/internal/workload" "$copy/bench/internal/"
  cp "$bench/internal/runner/"{heap,writes}.go "$copy/bench/internal/runner/"
  sed -i 's/^func (r \*runner) generateLoad.*{$/&\n\tr.addLaneProcessors()/' "$copy/bench/internal/runner/runner.go"
  build_binaries "$copy" release
}

# run_store STORE WORKLOAD LOAD_FACTOR runs once. STORE is current, release or valkey-PRIMARIES.
run_store() {
  local build=$1 store_flags=(--binary "$directory/$1/ringkv")
  if [[ $1 == valkey-* ]]; then
    build=current store_flags=(--target valkey --option "primaries=${1#valkey-}")
  fi
  printf '%s load=%s ' "$1" "$3"
  PATH=$directory/bin:$PATH timeout 120 "${launcher[@]}" "$directory/$build/ringkv-bench" run --workload "$bench/workloads/$2.json" --load-factor "$3" \
    --data-share 0.01 --duration 5 --warmup 1 --no-faults --quiet "${layout_flags[@]}" "${store_flags[@]}" 2>&1 >/dev/null | tail -n 1 || exit_code=1
}

exit_code=0
case $command in
build)
  mkdir -p "$directory"
  "$bench/install-peers.sh" "$directory" valkey &
  install_process=$!
  build_binaries "$bench/.." current
  build_release "${3:?$usage}"
  wait $install_process
  ;;
run)
  case ${4:-pinned} in
  pinned) launcher=(taskset -c 12-31) layout_flags=(--server-cpus 0-11 --cpus-per-node 2) ;;
  shared) launcher=(taskset -c 0-31) layout_flags=() ;;
  *) echo "$usage" >&2 && exit 2 ;;
  esac
  for _ in $(seq "${3:-3}"); do
    for store in current release valkey-1; do run_store $store helmsgate-small 1; done
    for workload in helmsgate-small variants/edits; do
      for store in current release valkey-2 valkey-3; do run_store $store $workload 5; done
    done
  done
  ;;
*) echo "$usage" >&2 && exit 2 ;;
esac
exit $exit_code
