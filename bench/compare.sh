#!/usr/bin/env bash
# Compares this checkout with release 0.4 and Valkey, for the tables in docs/performance.md. Prints one summary for each run.
# Repeat a run whose steal is over 3%.
# It needs an idle Linux machine with 32 CPUs, Go, micromamba, and a checkout of release 0.4 as RELEASE_SOURCE.
set -euo pipefail
usage='usage: compare.sh build DIRECTORY RELEASE_SOURCE | compare.sh run DIRECTORY [headline|edits|layouts|shared|cores|tick|costs] [ROUNDS]'
command=${1:?$usage}
directory=$(realpath -m "${2:?$usage}")
bench=$(dirname "$(realpath "$0")")
module=github.com/helmsgate/ringkv

build_current() {
  go -C "$bench/.." build -buildvcs=false -o "$directory/current/" ./cmd/ringkv
  go -C "$bench" build -buildvcs=false -o "$directory/current/" ./cmd/ringkv-bench
}

# build_release SOURCE builds the release's server, and this checkout's benchmark with the release's client library, which
# it imports under another module path. So all stores get the same load and checks.
build_release() {
  local release=$directory/release-source copy=$directory/release-bench driver=internal/target/ringkv/client.go
  rm -rf "$release" "$copy"
  cp -R "$1" "$release"
  cp -R "$bench" "$copy"
  find "$release" \( -name '*.go' -o -name go.mod \) -not -path "$release/bench/*" -exec sed -i "s|$module|${module}04|" {} +
  sed "s|\"$module\"|ringkv \"${module}04\"\n\tcurrent &|" "$release/bench/$driver" >"$copy/$driver"
  echo 'func (c *Cluster) GetClientConfig() current.Config { panic("the reconnect command needs the current client") }' >>"$copy/$driver"
  go -C "$copy" mod edit -replace "$module=$(dirname "$bench")" -replace "${module}04=$release" -require "${module}04@v0.0.0"
  go -C "$release" build -buildvcs=false -o "$directory/release/" ./cmd/ringkv
  go -C "$copy" build -buildvcs=false -mod=mod -o "$directory/release/" ./cmd/ringkv-bench
}

# run_stores STORES WORKLOAD LOAD_FACTOR [FLAG...] runs once for each word of STORES: current, release or valkey-PRIMARIES.
run_stores() {
  local store build store_flags
  for store in $1; do
    build=$store store_flags=(--binary "$directory/$store/ringkv")
    if [[ $store == valkey-* ]]; then
      build=current store_flags=(--target valkey --option "primaries=${store#valkey-}")
    fi
    echo -n "$store load=$3 ${4:+${*:4} }"
    PATH=$directory/bin:$PATH timeout 120 taskset -c "$client_cpus" "$directory/$build/ringkv-bench" run --workload "$bench/workloads/$2.json" --load-factor "$3" \
      --data-share 0.01 --duration 5 --warmup 1 --no-faults --quiet "${layout_flags[@]}" "${store_flags[@]}" "${@:4}" 2>&1 >/dev/null | tail -n 1 || exit_code=1
  done
}

# run_round SERIES runs each configuration of SERIES once. It leaves CPU 31 to the disk's interrupt and its kernel threads; see /proc/interrupts.
run_round() {
  local client_cpus=12-30 layout_flags=(--server-cpus 0-11 --cpus-per-node 2)
  case $1 in
  headline)
    run_stores "current release valkey-1" helmsgate-small 1
    run_stores "current release valkey-2" helmsgate-small 5
    ;;
  edits) run_stores "current release valkey-2" variants/edits 5 ;;
  layouts)
    run_stores valkey-2 helmsgate-small 1
    run_stores "valkey-3 valkey-6" helmsgate-small 5
    ;;
  shared)
    client_cpus=0-30 layout_flags=()
    run_stores "current release valkey-1" helmsgate-small 1
    run_stores "current release valkey-3" helmsgate-small 5
    ;;
  cores)
    layout_flags=(--storage-nodes 3 --server-cpus 0-2 --cpus-per-node 1)
    run_stores valkey-2 helmsgate-small 6
    run_stores release helmsgate-small 11
    run_stores current helmsgate-small 12
    run_stores current helmsgate-small 13
    run_stores current variants/edits 13
    ;;
  tick) run_stores current helmsgate-small 1 --option tick=33ms,poll=true ;;
  costs) run_stores "current release" helmsgate-small 5 --option tls=true --idle 2s ;;
  *) echo "$usage" >&2 && exit 2 ;;
  esac
}

exit_code=0
case $command in
build)
  mkdir -p "$directory"
  "$bench/install-peers.sh" "$directory" valkey &
  install_process=$!
  build_current
  build_release "${3:?$usage}"
  wait $install_process
  ;;
run) for _ in $(seq "${4:-3}"); do run_round "${3:-headline}"; done ;;
*) echo "$usage" >&2 && exit 2 ;;
esac
exit $exit_code
