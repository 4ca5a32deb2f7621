#!/usr/bin/env bash
# Measures the figures of docs/guides/observers.md in a temporary lab. It needs jq.
#
#   benchmark-observers.sh latency OBSERVER_COUNT   the submitters' latency with 8 voters
#   benchmark-observers.sh promotion                the time of 'observer promote' after each fault
#
# VOTER_CPUS, OBSERVER_CPUS and CLIENT_CPUS are lists for taskset. RATE is in instructions/s.
set -euo pipefail

ROOT_DIRECTORY=$(dirname "$(dirname "$(readlink -f "${BASH_SOURCE[0]}")")")
LAB=$(mktemp -d)/lab
ALL_CPUS=$(taskset -pc $$ | cut -d ' ' -f 6)
readonly ROOT_DIRECTORY LAB ALL_CPUS
readonly TIERLOG=${TIERLOG:-$ROOT_DIRECTORY/tierlog}
readonly VOTER_CPUS=${VOTER_CPUS:-$ALL_CPUS} OBSERVER_CPUS=${OBSERVER_CPUS:-$ALL_CPUS}
readonly CLIENT_CPUS=${CLIENT_CPUS:-$ALL_CPUS} RATE=${RATE:-20000}
trap '"$TIERLOG" lab down --dir "$LAB" >&2; rm -r "${LAB%/lab}"' EXIT

start_lab() {
  taskset -c "$VOTER_CPUS" "$TIERLOG" lab up --dir "$LAB" --seed 1 --cores-per-replica 2 \
    --network "$ROOT_DIRECTORY/networks/continental.json" "$@" >&2
}

run_client() {
  taskset -c "$CLIENT_CPUS" "$TIERLOG" "$@"
}

read_status() {
  "$TIERLOG" lab status --dir "$LAB" --json | jq -rc "$1"
}

measure_latency() {
  start_lab --members 8 --committees 2 --observers "$1"
  for pid in $(read_status '.observers[].pid'); do
    # A thread may exit while taskset goes through them.
    until taskset -apc "$OBSERVER_CPUS" "$pid" >/dev/null; do kill -0 "$pid"; done
  done

  run_client bench --lab "$LAB" --rate "$RATE" --duration-s 25 --json >/dev/null
  run_client bench --lab "$LAB" --rate "$RATE" --duration-s 30 --json | jq -c .latency_ms
  read_status '{log_sizes: ([.replicas[], .observers[]] | map(.log_size) | unique)}'
}

measure_promotions() {
  local member=0 action start_ms bench_pid
  start_lab --members 4 --standbys 3
  jq -n '["crash", "pause", "isolate"] | to_entries | map(
    {at_s: (10 + 15 * .key), action: .value, selector: "members:\(.key)", duration_s: 10})' \
    >"$LAB/schedule.json"
  run_client bench --lab "$LAB" --rate "$RATE" --duration-s 60 --readers 2 --json \
    --faults "$LAB/schedule.json" --history "$LAB/history.jsonl" \
    >"$LAB/result.json" 2>"$LAB/bench.log" &
  bench_pid=$!

  for action in crash pause isolate; do
    until grep -qs "$action starts" "$LAB/bench.log"; do
      kill -0 "$bench_pid"
      sleep 0.1
    done
    sleep 2
    start_ms=$(date +%s%3N)
    run_client observer promote secondary --lab "$LAB" --member "$member" --bootstrap \
      "$(jq -r .member.client_address "$LAB/replicas/$((1000 + member))/keys/member.json")" >&2
    echo "$action: the command returned after $(($(date +%s%3N) - start_ms)) ms," \
      "and the site voted after $(($(read_switch_time_ms "$member") - start_ms)) ms"
    member=$((member + 1))
  done

  wait "$bench_pid"
  jq -c '{offered_count, saved_count, max_commit_gap_ms, latency_ms}' "$LAB/result.json"
  run_client check history --lab "$LAB" "$LAB/history.jsonl"
}

read_switch_time_ms() {
  local line
  line=$(grep "is its member's voter" "$LAB/replicas/$((1000 + $1))/replica.log")
  date --date "${line%% *}" +%s%3N
}

case ${1:-} in
  latency) measure_latency "$2" ;;
  promotion) measure_promotions ;;
  *) echo "usage: $0 latency OBSERVER_COUNT | promotion" >&2 && exit 2 ;;
esac
