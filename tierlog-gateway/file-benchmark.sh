#!/usr/bin/env bash
# Sends a pacs.008 of 100,000 transactions to a member's writer, kills that gateway once it has
# saved 30,000, and sends the file again to the standby. It then checks the pacs.002 against both
# banks' statements; see docs/reference/iso20022.md.
#
#   JAVA_HOME=JDK tierlog-gateway/file-benchmark.sh
set -euo pipefail
cd "$(dirname "$(readlink -f "${BASH_SOURCE[0]}")")/.."

readonly JAVA=${JAVA_HOME:?expected the directory of JDK 25 or later}/bin/java
readonly TRANSACTION_COUNT=100000 KILL_COUNT=30000
readonly PORTS=(17480 17482)
WORK_DIRECTORY=$(mktemp -d)
readonly WORK_DIRECTORY LAB=$WORK_DIRECTORY/lab
readonly FILE=$WORK_DIRECTORY/pacs.008.xml REPORT=$WORK_DIRECTORY/pacs.002.xml

stop_processes() {
  jobs -pr | xargs --no-run-if-empty kill
  wait
  ./tierlog lab down --dir "$LAB" >&2
  rm -rf "$WORK_DIRECTORY"
}

start_gateway() {
  local instance=$1 port=${PORTS[$1]}
  ./tierlog gateway --lab "$LAB" --member 0 --instance "$instance" \
    --data "$WORK_DIRECTORY/gateway-$instance" \
    --http "127.0.0.1:$port" --grpc "127.0.0.1:$((port + 1))" &
  curl -fs --retry 120 --retry-delay 1 --retry-all-errors "127.0.0.1:$port/v1/status" >&2
}

send_file() {
  curl -fsS -X POST -T "$FILE" -H 'Content-Type: application/xml' "127.0.0.1:${PORTS[$1]}/v1/iso20022"
}

count_payments() {
  local instance=$1 status=$2
  curl -fs "127.0.0.1:${PORTS[instance]}/metrics" |
    grep -oP "payments_total\{status=\"$status\"} \K[0-9]+" || echo 0
}

print_event() {
  echo "$((($(date +%s%N) - start_ns) / 1000000)) ms: $*"
}

./tierlog lab up --dir "$LAB" --members 4 --app-setting default_currency=EUR --cores-per-replica 2 \
  --network networks/continental.json >&2
trap stop_processes EXIT
"$JAVA" --enable-native-access=ALL-UNNAMED -cp 'tierlog-cli/target/lib/*' \
  tierlog-lab/src/test/java/org/zinnia/tierlog/lab/bench/Pacs008Benchmark.java \
  "$LAB" "$TRANSACTION_COUNT" "$FILE"
start_gateway 0
writer_pid=$!
start_gateway 1

start_ns=$(date +%s%N)
send_file 0 >/dev/null &
sender_pid=$!
until (($(count_payments 0 saved) >= KILL_COUNT)); do
  kill -0 "$sender_pid"
  sleep 0.05
done
kill -KILL "$writer_pid"
print_event "killed the writer"
send_file 1 >"$REPORT"
print_event "the standby saved $(count_payments 1 saved) and replayed $(count_payments 1 replayed)"

sed 's/<TxSts>/\n/g' "$REPORT" | grep -oP '^ACSC</TxSts><ClrSysRef>\K[0-9]+' |
  sort -n >"$WORK_DIRECTORY/indexes"
(($(wc -l <"$WORK_DIRECTORY/indexes") == TRANSACTION_COUNT))
for member in 0 1; do
  ./tierlog statement --lab "$LAB" --member "$member" --since 0 | grep ',settled$' | cut -d , -f 1 |
    cmp - "$WORK_DIRECTORY/indexes"
done
echo "the pacs.002 and both statements list the same $TRANSACTION_COUNT settlements"
