#!/usr/bin/env bash
# Measures a gateway on 4 cores at 30,000 payments/s, in front of a new lab; see docs/gateway.md.
#
#   JAVA_HOME=JDK tierlog-gateway/benchmark.sh MODE...    each MODE is sdk, grpc or http
#
# Each mode writes 2 GB to the temporary directory. WARM_UP_MODES="" measures a cold gateway.
set -euo pipefail
cd "$(dirname "$(readlink -f "${BASH_SOURCE[0]}")")/.."

readonly JAVA=${JAVA_HOME:?expected the directory of JDK 25 or later}/bin/java
declare -rA PORTS=([sdk]=0 [http]=17480 [grpc]=17481)
WORK_DIRECTORY=$(mktemp -d)
readonly WORK_DIRECTORY LAB=$WORK_DIRECTORY/lab

stop_processes() {
  jobs -p | xargs --no-run-if-empty kill
  wait
  ./tierlog lab down --dir "$LAB" >&2
  rm -rf "$WORK_DIRECTORY"
}

send_load() {
  local mode=$1 payments_per_s=$2 duration_s=$3
  "$JAVA" -Xmx2g -XX:+UseZGC --enable-native-access=ALL-UNNAMED \
    --sun-misc-unsafe-memory-access=allow -cp 'tierlog-cli/target/lib/*:'"$WORK_DIRECTORY" \
    org.zinnia.tierlog.gateway.GatewayBenchmark "$LAB" "$mode" "${PORTS[$mode]}" \
    "$payments_per_s" 100 "$duration_s"
}

./tierlog lab up --dir "$LAB" --members 4 --cores-per-replica 2 \
  --network networks/continental.json >&2
trap stop_processes EXIT
"${JAVA}c" -proc:none -cp 'tierlog-cli/target/lib/*' -d "$WORK_DIRECTORY" \
  tierlog-gateway/src/test/java/org/zinnia/tierlog/gateway/GatewayBenchmark.java
taskset --cpu-list 0-3 ./tierlog gateway --lab "$LAB" --member 0 --data "$WORK_DIRECTORY/gateway" \
  --http "127.0.0.1:${PORTS[http]}" --grpc "127.0.0.1:${PORTS[grpc]}" &
gateway_pid=$!
curl -fs --retry 60 --retry-delay 1 --retry-all-errors "127.0.0.1:${PORTS[http]}/v1/status" >&2

for mode in ${WARM_UP_MODES-http grpc}; do
  send_load "$mode" 8000 1 >/dev/null
done
for mode; do
  echo "$mode: $(send_load "$mode" 30000 20)"
  echo "gateway so far, CPU s and resident KiB: $(ps -o cputimes=,rss= -p "$gateway_pid")"
done
