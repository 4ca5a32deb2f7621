#!/usr/bin/env bash
# Measures a gateway on 4 cores at 30,000 payments/s, in front of a new lab; see docs/reference/gateway.md.
#
#   JAVA_HOME=JDK tierlog-gateway/benchmark.sh MODE...    each MODE is sdk, grpc or http
#
# Each mode writes 2 GB to the temporary directory. WARM_UP_MODES="" measures a cold gateway.
# USE_HSM=1 puts the gateway's key into SoftHSM2. PAYMENTS_PER_S sets another rate,
# and GATEWAY_CPUS other cores.
# PAUSE_S pauses the gateway for that long, 18 s after each mode has started.
set -euo pipefail
cd "$(dirname "$(readlink -f "${BASH_SOURCE[0]}")")/.."

readonly JAVA=${JAVA_HOME:?expected the directory of JDK 25 or later}/bin/java
declare -rA PORTS=([sdk]=0 [http]=17480 [grpc]=17481)
WORK_DIRECTORY=$(mktemp -d)
readonly WORK_DIRECTORY LAB=$WORK_DIRECTORY/lab KEY=$WORK_DIRECTORY/keys/client.key

stop_processes() {
  jobs -pr | xargs --no-run-if-empty kill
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

import_key_into_hsm() {
  local -r pkcs8_prefix=302e020100300506032b657004220420 pin=482913
  export SOFTHSM2_CONF=$WORK_DIRECTORY/softhsm2.conf
  mkdir "$WORK_DIRECTORY/tokens"
  echo "directories.tokendir = $WORK_DIRECTORY/tokens" >"$SOFTHSM2_CONF"
  echo $pin >"$WORK_DIRECTORY/pin"
  echo "$pkcs8_prefix$(cut -d ' ' -f 3 "$KEY")" | tr a-f A-F | basenc --base16 --decode |
    openssl pkey -inform DER -out "$WORK_DIRECTORY/key.pem"
  softhsm2-util --init-token --free --label bank --so-pin $pin --pin $pin
  softhsm2-util --import "$WORK_DIRECTORY/key.pem" --token bank --label client --id 01 --pin $pin
  echo "pkcs11:token=bank;object=client?module-path=/usr/lib/softhsm/libsofthsm2.so&pin-source=$WORK_DIRECTORY/pin" >"$KEY"
}

./tierlog lab up --dir "$LAB" --members 4 --cores-per-replica 2 \
  --network networks/continental.json >&2
trap stop_processes EXIT
"${JAVA}c" -proc:none -cp 'tierlog-cli/target/lib/*' -d "$WORK_DIRECTORY" \
  tierlog-gateway/src/test/java/org/zinnia/tierlog/gateway/GatewayBenchmark.java
cp -a "$LAB/replicas/0/keys" "$WORK_DIRECTORY"
[[ -z ${USE_HSM-} ]] || import_key_into_hsm >&2
taskset --cpu-list "${GATEWAY_CPUS:-0-3}" ./tierlog gateway --lab "$LAB" --member 0 --data "$WORK_DIRECTORY/gateway" \
  --key "$KEY" --http "127.0.0.1:${PORTS[http]}" --grpc "127.0.0.1:${PORTS[grpc]}" &
gateway_pid=$!
curl -fs --retry 60 --retry-delay 1 --retry-all-errors "127.0.0.1:${PORTS[http]}/v1/status" >&2

for mode in ${WARM_UP_MODES-http grpc}; do
  send_load "$mode" 8000 1 >/dev/null
done
for mode; do
  if [[ -n ${PAUSE_S-} ]]; then
    (sleep 18 && kill -STOP "$gateway_pid" && sleep "$PAUSE_S" && kill -CONT "$gateway_pid") &
  fi
  echo "$mode: $(send_load "$mode" "${PAYMENTS_PER_S:-30000}" 20)"
  echo "gateway so far, CPU s and resident KiB: $(ps -o cputimes=,rss= -p "$gateway_pid")"
done
