#!/usr/bin/env bash
# Runs rows of the table "Failures and changes at peak" of docs/performance.md, by default all, and prints the figures of each run.
# Needs root, Go, jq, nft, ip, tc, FUSE, 32 idle cores, and 30 GB in DATA_DIRECTORY.
# Usage: [RUN_COUNT=3] [DATA_DIRECTORY=$TMPDIR] [OUTPUT_DIRECTORY=DIR] measure-peak.sh [ROW...]
# REPAIR_CPUS (0-3) lists the four CPUs that the nodes of the row repair saturate.
# OUTPUT_DIRECTORY keeps each run's result and log, and the two programs, which are built unless it has them.
set -euo pipefail
output_directory=$(realpath -m "${OUTPUT_DIRECTORY:-$(mktemp -d)}")
cd "$(dirname "$0")"
[ $# -gt 0 ] || set -- {kill,pause,slow-link,slow-disk,slow-cpu}-then-neighbor double double-many-keys halve rolling-restart backup rack-loss repair reconnect reload
[ -x "$output_directory/ringkv" ] || CGO_ENABLED=0 go -C .. build -o "$output_directory/ringkv" ./cmd/ringkv
[ -x "$output_directory/ringkv-bench" ] || go build -o "$output_directory/ringkv-bench" ./cmd/ringkv-bench

run_row() {
  local arguments=(run --json --load-factor 3 --workload "workloads/variants/peak-$1.json")
  case $1 in
  reconnect) arguments=(reconnect --clients 1000 --option tls=true) ;;
  reload) arguments=(reconnect --clients 400 --shared-prefix --keys 20000 --mbit-per-s 170) ;;
  repair) arguments+=(--server-cpus "${REPAIR_CPUS:-0-3}") ;;
  esac
  "$output_directory/ringkv-bench" "${arguments[@]}" --binary "$output_directory/ringkv" --data-dir "${DATA_DIRECTORY:-${TMPDIR:-/tmp}}"
}

# Usage: print_figures RESULT_FILE LOG_FILE
print_figures() {
  jq -r 'if .start then
    (to_entries | map(if .value | type == "object" then "\(.key): \(.value | del(.ended_at) | to_entries | map("\(.key)=\(.value)") | join(" "))" else "\(.key)=\(.value)" end) | join("\n  "))
  else
    "worst_second=\(.worst_second_visible_p99_ms | round) faults=\([.faults[] | "\(.visible_p99_ms | round)ms/\(.end_s - .start_s | round)s/\(.catch_up_bytes / 1048576 | round)MiB"] | join(","))" +
    "\(.faults[0].copy_mib_per_s | if . then " copy_mib_per_s=\(round)" else "" end)" +
    " cold_read_p99=\(.cold_read_p99_ms | round) commit_p99=\(.server_latencies.commit.p99_ms | round) steal=\(.host_steal_percent | round)% failed=\(.failed_writes) errors=\(.error_counts // {}) violations=\(.violations)"
  end' "$1"
  awk '$1 == "second" { split($0, names) }
    $1 ~ /^[0-9]+$/ && NF >= 20 { all = all " " int($8 + 0.5); rows[$1] = $0; if ($8 > worst) { worst = $8; worst_second = $1 } }
    END {
      if (!all) exit
      printf "  p99 by second:%s\n  second %d (and second 1):", all, worst_second
      split(rows[worst_second], cells); split(rows[1], usual)
      for (column = 4; column <= 20; column++) if (column < 7 || column > 9) printf " %s=%g(%g)", names[column], cells[column], usual[column]
      print ""
    }' "$2"
}

exit_code=0
for _ in $(seq "${RUN_COUNT:-3}"); do
  for row; do
    path=$output_directory/$row-$(date +%s)
    run_row "$row" >"$path.json" 2>"$path.log" || { exit_code=1 && tail -n 3 "$path.log"; }
    printf '%s ' "$row"
    print_figures "$path.json" "$path.log"
  done
done
exit "$exit_code"
