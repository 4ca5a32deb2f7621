#!/usr/bin/env bash
# Checks the metrics, the dashboard and the alert for a stalled lane, with a lab and a real
# Prometheus. Needs Debian's curl, jq, prometheus and prometheus-node-exporter.
set -euo pipefail
shopt -s inherit_errexit
cd "$(dirname "$(readlink -f "${BASH_SOURCE[0]}")")/.."

readonly MEMBER_COUNT=8 MONITORING_PORT=9400 PROMETHEUS_PORT=9390 TIMEOUT_S=120
readonly GATEWAY=127.0.0.1:9391 GATEWAY_GRPC=127.0.0.1:9392 NODE_EXPORTER=127.0.0.1:9393

work_directory=$(mktemp -d)
lab=$work_directory/lab
child_pids=()

clean_up() {
  ((${#child_pids[@]} == 0)) || kill "${child_pids[@]}" 2>/dev/null || true
  wait
  [[ ! -d $lab ]] || ./tierlog lab down --dir "$lab"
  rm -rf "$work_directory"
}
trap clean_up EXIT

# Succeeds if the query returns at least one sample.
has_samples() {
  curl --silent --fail "http://$host:$PROMETHEUS_PORT/api/v1/query" --data-urlencode "query=$1" |
    jq --exit-status --slurp '.[0].data.result | length > 0' >/dev/null
}

wait_for_samples() {
  local query=$1 deadline_s=$((SECONDS + TIMEOUT_S))
  until has_samples "$query"; do
    if ((SECONDS > deadline_s)); then
      echo "no data after $TIMEOUT_S s: $query" >&2
      exit 1
    fi
    sleep 1
  done
}

./tierlog lab up --dir "$lab" --members $MEMBER_COUNT --committees 2 \
  --monitoring-port $MONITORING_PORT
host=$(jq --raw-output '.members[0].client_address | split(":")[0]' "$lab/genesis.json")

# The shipped configuration, with the lab's targets and a shorter interval.
targets=$(seq --format "\"$host:%g\"" --separator , $MONITORING_PORT \
  $((MONITORING_PORT + MEMBER_COUNT - 1)))
sed "s/15s/2s/; s/\"127.0.0.1:7002\"/$targets/; s/127.0.0.1:7480/$GATEWAY/
  s/127.0.0.1:9100/$NODE_EXPORTER/" deploy/prometheus.yml >"$work_directory/prometheus.yml"
cp deploy/alerts.yml "$work_directory"
promtool check config "$work_directory/prometheus.yml"
prometheus --config.file "$work_directory/prometheus.yml" --log.level warn \
  --storage.tsdb.path "$work_directory/tsdb" --web.listen-address "$host:$PROMETHEUS_PORT" &
child_pids+=($!)
./tierlog bench --lab "$lab" --rate 500 --duration-s 600 >/dev/null 2>&1 &
child_pids+=($!)
./tierlog gateway --lab "$lab" --member 0 --data "$work_directory/gateway" --http $GATEWAY \
  --grpc $GATEWAY_GRPC &
child_pids+=($!)
./tierlog status --lab "$lab" --member 0 --metrics-file "$work_directory/cluster.prom"
prometheus-node-exporter --web.listen-address $NODE_EXPORTER --log.level warn \
  --collector.disable-defaults --collector.textfile --collector.textfile.directory "$work_directory" &
child_pids+=($!)

wait_for_samples "sum(tierlog_ready) == $MEMBER_COUNT"
wait_for_samples "min(tierlog_instructions_total) > 0"
curl --silent --fail "http://$host:$MONITORING_PORT/metrics" | promtool check metrics
echo "promtool accepts the metrics"

# This gateway has no TLS files.
queries=$(jq --raw-output '.panels[].targets[].expr | select(contains("_tls_") | not)
  | gsub("[$]job"; "tierlog")
  | gsub("[$]instance"; ".*") | gsub("[$]__rate_interval"; "30s")' deploy/grafana-dashboard.json)
while read -r query; do
  wait_for_samples "$query"
done <<<"$queries"
echo "all $(wc -l <<<"$queries") dashboard queries return data"

# Two of a committee's four members stop its lane, and the other six keep tier 2's quorum.
readonly STALL_ALERT='ALERTS{alertname="TierlogLaneStalled", alertstate="firing"'
wait_for_samples "absent($STALL_ALERT})"
members=$(./tierlog lab status --dir "$lab" --json |
  jq --raw-output '[.replicas[] | select(.committee == 1).member][:2] | join(",")')
fault_start_s=$SECONDS
./tierlog lab fault --dir "$lab" pause "members:$members" --duration-s 50 &
fault_pid=$!
child_pids+=("$fault_pid")
wait_for_samples "$STALL_ALERT, lane=\"1\"} and on () absent($STALL_ALERT, lane=\"0\"})"
echo "TierlogLaneStalled fired for lane 1 alone, $((SECONDS - fault_start_s)) s after the fault"
./tierlog status --lab "$lab" --member 0

wait "$fault_pid"
wait_for_samples "absent($STALL_ALERT})"
echo "TierlogLaneStalled resolved, $((SECONDS - fault_start_s)) s after the fault"
