#!/usr/bin/env bash
# Writes cluster.zip, the input of ReleasedDataTest. Its argument is a built checkout of release
# 0.1.0 (commit 95965c7). Never run it with a later build. The keys protect nothing.
set -euo pipefail

RELEASE=$(readlink -f "$1")
OUTPUT_FILE=$(dirname "$(readlink -f "$0")")/cluster.zip
WORK_DIRECTORY=$(mktemp -d)
readonly RELEASE OUTPUT_FILE WORK_DIRECTORY HOST=127.0.95.1
declare -A pids
trap 'kill -KILL "${pids[@]}" 2>/dev/null || true; rm -r "$WORK_DIRECTORY"' EXIT
mkdir "$WORK_DIRECTORY/cluster" && cd "$WORK_DIRECTORY/cluster"
export PATH=$RELEASE:$PATH TIERLOG_JAVA_OPTIONS='-Xmx1g -Xms128m -Xmn64m'

fetch_url() { curl --silent --fail --retry 120 --retry-delay 1 --retry-all-errors "$@"; }

start_replica() {
  tierlog start --config "bank-$1/replica.toml" &
  pids[$1]=$!
}

stop_process() {
  kill "-${2:-TERM}" "${pids[$1]}"
  wait "${pids[$1]}" || true
  unset "pids[$1]"
}

wait_until_ready() { fetch_url "$HOST:2952$1/readyz"; }

wait_for_metric() {
  until fetch_url "$HOST:2952$1/metrics" | awk "\$1 == \"$2\" && \$2 $3 {ok = 1} END {exit !ok}"; do
    sleep 1
  done
}

run_client() {
  tierlog "${@:2}" --genesis genesis.json --member "$1" --key "bank-$1/keys/client.key"
}

# A payment that does not settle exits with 1.
submit_payment() {
  run_client "$1" submit --from "$2" --to "$3" --amount "$4" --stream 0 --wait-outcome ||
    (($? == 1))
}

apply_changes() {
  tierlog governance propose --genesis genesis.json --out proposal.json "$@"
  for member in 0 1 2 3; do
    tierlog governance sign --genesis genesis.json --member $member \
      --key bank-$member/keys/vote.key --out signature-$member.json proposal.json
  done
  run_client 0 governance submit proposal.json signature-*.json
  rm proposal.json signature-*.json
}

# A server seals a segment at 1 GiB. With a limit of 1 byte, closing the store seals it.
seal_segment() {
  stop_process 0
  cat >../Seal.java <<'END'
import org.zinnia.tierlog.protocol.cluster.*;
import org.zinnia.tierlog.server.config.*;
import org.zinnia.tierlog.storage.*;

void main() throws Exception {
  var config = ReplicaConfig.read(Path.of("bank-0/replica.toml"));
  var clusterId = GenesisFile.read(config.genesisFile()).computeClusterId();
  var options = new StoreOptions(1, 1 << 20, 1 << 16, 1 << 20, 8192, 16);
  SegmentStore.open(config.openDisk(), clusterId, 0, options).close();
}
END
  java --class-path "$RELEASE/tierlog-cli/target/lib/*" ../Seal.java
  start_replica 0
  wait_until_ready 0
}

for member in 0 1 2 3; do
  mkdir bank-$member
  tierlog keygen --dir bank-$member/keys --name bank-$member --region local --accounts 4 \
    --opening-balance 1000 --peer-address $HOST:2950$member --client-address $HOST:2951$member
  cat >bank-$member/replica.toml <<END
member = $member
genesis_file = "../genesis.json"
key_directory = "keys"
data_directory = "data"
monitoring_listen_address = "$HOST:2952$member"
END
done
mkdir bank-0/archive expected
printf 'archive_directory = "archive"\nlocal_segments = 2\n' >>bank-0/replica.toml
cluster_id=$(tierlog genesis --name released --seed 1 --round-trip-ms 100 --epoch-s 15 \
  --out genesis.json --json bank-*/keys/member.json | grep -oP '"cluster_id" ?: ?"\K[0-9a-f]+')
for member in 0 1 2 3; do
  tierlog format --config bank-$member/replica.toml --cluster-id "$cluster_id"
done
for member in 0 1 2 3; do start_replica $member; done
for member in 0 1 2 3; do wait_until_ready $member; done

submit_payment 0 0:0 1:0 100
submit_payment 1 1:0 2:1 5000
submit_payment 2 2:0 3:0 1
echo 'not a transfer' >../record
run_client 3 submit --stream 0 ../record
seal_segment

tierlog gateway --genesis genesis.json --member 0 --key bank-0/keys/client.key --data gateway \
  --retention-h 87600 --http 127.0.0.1:29530 --grpc 127.0.0.1:29531 &
pids[gateway]=$!
fetch_url 127.0.0.1:29530/v1/payments -H 'Idempotency-Key: invoice-1' \
  -H 'Content-Type: application/json' \
  -d '{"from": "0:1", "to": "3:2", "amount": 70, "attachment": "PHgvPg=="}'
fetch_url 127.0.0.1:29530/v1/payments/invoice-1 >expected/payment.json
fetch_url 127.0.0.1:29530/v1/payments/invoice-1/receipt >receipts/invoice-1.json
stop_process gateway
seal_segment

tierlog keygen --from bank-1/keys --dir bank-1/keys.next --rotate replica
apply_changes --update-member 1=bank-1/keys.next/member.json --parameter bundle_linger_ms=40
rm -r bank-1/keys && mv bank-1/keys.next bank-1/keys
wait_until_ready 1
submit_payment 1 1:0 2:1 1100
seal_segment

# Member 2 installs a certified snapshot, so that its log has two spans.
wait_for_metric 0 tierlog_committed_height '> 540'
stop_process 2
rm -r bank-2/data
start_replica 2
wait_until_ready 2
wait_for_metric 2 tierlog_backfill_blocks '== 0'
submit_payment 2 2:1 0:3 2100

run_client 0 read --json >expected/log.json
for ((index = 0; index < $(grep -o '"index"' expected/log.json | wc -l); index++)); do
  run_client 0 read --json --outcome $index >expected/outcome-$index.json &
  ((index % 6 < 5)) || wait $!
done
for account in 0:0 0:3 1:0 3:2; do
  run_client 0 read --json --balance $account >"expected/balance-${account/:/-}.json"
done

stop_process 3 KILL
for member in 0 1 2; do stop_process $member; done
tierlog verify --genesis genesis.json --json receipts/*.json >expected/receipts.json
for member in 0 1 2 3; do
  tierlog audit --genesis genesis.json --data bank-$member/data --archive bank-0/archive --json \
    >expected/audit-$member.json
done
# RocksDB's text log describes the host, and is never read.
rm gateway/keys/LOG*
jar --create --no-manifest --file "$OUTPUT_FILE" .
