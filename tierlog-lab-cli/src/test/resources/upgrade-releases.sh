#!/usr/bin/env bash
# Founds a cluster with release 0.2.0 in the working directory, and follows the staged upgrades to
# releases 0.3.0 to 0.5.0 and to the new build. That must read the data of each release, give their
# answers and replay their gateways' payments. Usage: upgrade-releases.sh CHECKOUT NEW_BUILD
set -euxo pipefail

readonly CHECKOUT=$1 NEW_BUILD=$2
declare -Ar RELEASE_COMMITS=([0.2.0]=fff5327 [0.3.0]=2df30fc [0.4.0]=45cf79e3 [0.5.0]=829740ec)
# Concurrent builds on one machine use different addresses.
readonly HOST=127.96.$((RANDOM % 256)).$((1 + RANDOM % 254))
readonly GATEWAY=$HOST:29530
readonly ISO_EXAMPLES=0.2.0/examples/iso20022
declare -A pids
trap 'kill -KILL "${pids[@]}" || true' EXIT

build_release() {
  mkdir -p "$1/bin"
  git -C "$CHECKOUT" archive "${RELEASE_COMMITS[$1]}" | tar --extract --directory "$1"
  ln --symbolic ../tierlog "$1/bin/tierlog"
  "$1/tierlog" --version
}

wait_for_build() {
  wait "${pids[build-$1]}"
  unset "pids[build-$1]"
}

fetch_url() {
  curl --silent --fail --noproxy '*' --retry 180 --retry-delay 1 --retry-all-errors "$@"
}

run_client() {
  "$tierlog" "${@:2}" --genesis genesis.json --member "$1" --key "bank-$1/keys/client.key" \
    --timeout-s 180
}

start_replicas() {
  for member in "$@"; do
    "$tierlog" start --config "bank-$member/replica.toml" &>>"replica-$member.log" &
    pids[$member]=$!
  done
  for member in 0 1 2 3; do fetch_url "$HOST:2952$member/readyz"; done
}

start_gateway() {
  local options=(--participants "$ISO_EXAMPLES/participants.json")
  [[ $tierlog != "$NEW_BUILD/bin/tierlog" ]] || options=()
  "$tierlog" gateway --genesis genesis.json --member 0 --key bank-0/keys/client.key \
    --data gateway --http "$GATEWAY" --grpc "$HOST:29531" "${options[@]}" &>>gateway.log &
  pids[gateway]=$!
}

stop_process() {
  kill "-$1" "${pids[$2]}"
  wait "${pids[$2]}" || true
  unset "pids[$2]"
}

# Prints the index of each payment of release $1. A second call is a retry.
send_gateway_payments() {
  fetch_url "$GATEWAY/v1/payments" -H "Idempotency-Key: invoice-$1" \
    -H 'Content-Type: application/json' -d '{"from": "0:1", "to": "3:2", "amount": 70}' |
    grep -o '"index":[0-9]*'
  sed -E "s/(<(MsgId|TxId)>)/\1$1-/" $ISO_EXAMPLES/pacs.008.xml >"pacs.008-$1.xml"
  fetch_url "$GATEWAY/v1/iso20022" -H 'Content-Type: application/xml' \
    --data-binary "@pacs.008-$1.xml" |
    tr -d '\n' | sed 's|</TxInfAndSts>|\n|g' | grep ACSC | grep -o '<ClrSysRef>[0-9]*'
}

# Expects the earlier indexes for the gateway payments of each named release, and no new debit.
check_gateway_retries() {
  print_balances >balances
  for release in "$@"; do send_gateway_payments "$release" | diff "payments-$release" -; done
  print_balances | diff balances -
}

print_balances() {
  run_client 0 statement --json | tr -d ' \n' | grep -oP '"accounts":\[[^]]+]'
}

verify_receipt() {
  "$tierlog" verify --genesis genesis.json --json "$1" | tr -d ' '
}

# Prints what the receipt file $2 of release $1 proves. If the log grew between the certificates of
# a receipt of 0.2.0, the file proves no outcome, and the changelog's upgrade step renews it.
print_receipt() {
  local result
  result=$(verify_receipt "$2")
  grep -oE '"(valid|index|log_root)":[^,}]*' <<<"$result"
  if [[ $1 == 0.2.0 && $result == *'"unproven_outcome_cause"'* ]]; then
    cp "$2" renewed.json
    run_client 0 read --id "$(basename "$2" .json | tr - :)" --wait-outcome \
      --receipt renewed.json >&2 || (($? == 1))
    diff <(grep -o '"index":[0-9]*' <<<"$result") <(verify_receipt renewed.json | grep -o '"index":[0-9]*')
    result=$(verify_receipt renewed.json)
  fi
  grep -oE '"outcome":"[^"]+"' <<<"$result"
}

# Prints what replica $2 and the gateway answer about the log that release $1 left.
print_answers() {
  local log_size
  log_size=$(<"log-size-$1")
  run_client 1 read --count "$log_size" --replica "$2"
  # The default currency, which the agents need, adds these columns.
  run_client 0 statement --since 0 --as-of "$log_size" |
    sed -E 's/,(leg,currency,kind,account,reservation_id|,EUR,transfer,,|currency|EUR)$//'
  for file in "receipts-$1"/*.json; do print_receipt "$1" "$file"; done
  fetch_url "$GATEWAY/v1/members/3/incoming-payments?first_index=0&end_index=$log_size" |
    grep -oE '"(index|amount|attachment)":[^,}]*'
}

# Prints the result of build $1's audit of member 0's data directory and archive.
print_audit() {
  "$1" audit --genesis genesis.json --data bank-0/data --archive bank-0/archive --json |
    tr -d ' ' | grep -oE '"(passed|height|log_size|log_root|state_digest)":[^,}]*'
}

# Has release $1 write receipts, a key table, an archived segment and a backfilled log.
write_release_data() {
  for expiry in 2999-01-01T00:00Z 2001-01-01T00:00Z; do
    # The expired payment exits with 1.
    run_client 0 submit --from 0:2 --to 1:0 --amount 100 --expires-at $expiry --wait-outcome \
      --receipts "receipts-$1" || (($? == 1))
  done
  send_gateway_payments "$1" >"payments-$1"
  stop_process TERM 0
  "$JAVA_HOME/bin/java" -XX:TieredStopAtLevel=1 --class-path "$1/tierlog-cli/target/lib/*" \
    SealSegment.java
  print_audit "$tierlog" >"audit-$1"
  print_audit "$NEW_BUILD/bin/tierlog" | diff "audit-$1" -
  start_replicas 0
  stop_process TERM 2
  rm -r bank-2/data
  start_replicas 2
  run_client 0 read --json | grep -oP '"log_size":\K[0-9]+' >"log-size-$1"
  print_answers "$1" 2 >"answers-$1"
}

# Orders the proposal with the name $1, and the other arguments as its options.
apply_proposal() {
  "$tierlog" governance propose --genesis genesis.json --out "proposal-$1.json" "${@:2}"
  for member in 0 1 2; do
    "$tierlog" governance sign --genesis genesis.json --member $member \
      --key bank-$member/keys/vote.key --out "signature-$1-$member.json" "proposal-$1.json"
  done
  run_client 0 governance submit "proposal-$1.json" "signature-$1"-*.json
}

# Stages the installation $2 as protocol version $1, and returns once every replica runs it.
upgrade_replicas() {
  for member in 0 1 2 3; do ln --symbolic "$2" "bank-$member/builds/$1"; done
  apply_proposal "$1" --protocol-version "$1"
  for member in 0 1 2 3; do
    until grep --quiet --fixed-strings "$2" "/proc/${pids[$member]}/cmdline"; do
      kill -0 "${pids[$member]}"
      sleep 1
    done
  done
  for member in 0 1 2 3; do fetch_url "$HOST:2952$member/readyz"; done
}

for release in 0.3.0 0.4.0 0.5.0; do
  build_release $release &>build-$release.log &
  pids[build-$release]=$!
done
build_release 0.2.0
tierlog=$PWD/0.2.0/tierlog

# A server seals a segment at 1 GiB. With a limit of 1 byte, closing the store seals it.
cat >SealSegment.java <<'END'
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
for member in 0 1 2 3; do
  mkdir -p bank-$member/builds
  "$tierlog" keygen --dir bank-$member/keys --name bank-$member --region local --accounts 8 \
    --opening-balance 100000000 --peer-address "$HOST:2950$member" \
    --client-address "$HOST:2951$member"
  cat >bank-$member/replica.toml <<END
member = $member
genesis_file = "../genesis.json"
key_directory = "keys"
data_directory = "data"
monitoring_listen_address = "$HOST:2952$member"
END
done
mkdir bank-0/archive
printf 'archive_directory = "archive"\nlocal_segments = 2\n' >>bank-0/replica.toml
cluster_id=$("$tierlog" genesis --name released --seed 1 --round-trip-ms 100 --epoch-s 60 \
  --out genesis.json --json bank-*/keys/member.json | grep -oP '"cluster_id" ?: ?"\K[0-9a-f]+')
for member in 0 1 2 3; do
  "$tierlog" format --config bank-$member/replica.toml --cluster-id "$cluster_id"
done
start_replicas 0 1 2 3
start_gateway
write_release_data 0.2.0

# Release 0.3.0 upgrades gateways first.
wait_for_build 0.3.0
tierlog=$PWD/0.3.0/tierlog
stop_process TERM gateway
start_gateway
upgrade_replicas 3 "$PWD/0.3.0"
write_release_data 0.3.0

# Later releases upgrade replicas first, with the commands of the running release.
wait_for_build 0.4.0
upgrade_replicas 4 "$PWD/0.4.0"
tierlog=$PWD/0.4.0/tierlog
stop_process TERM gateway
start_gateway
write_release_data 0.4.0

wait_for_build 0.5.0
upgrade_replicas 5 "$PWD/0.5.0"
tierlog=$PWD/0.5.0/tierlog
stop_process TERM gateway
start_gateway
write_release_data 0.5.0

tierlog=$NEW_BUILD/bin/tierlog apply_proposal agents --app-setting default_currency=EUR \
  --agent B000DEFF=0 --agent B001DEFF=1 --agent B002DEFF=2 --agent B003DEFF=3
stop_process TERM gateway
tierlog=$NEW_BUILD/bin/tierlog start_gateway
check_gateway_retries "${!RELEASE_COMMITS[@]}"
upgrade_replicas 6 "$NEW_BUILD"
tierlog=$NEW_BUILD/bin/tierlog
run_client 1 submit --from 1:0 --to 2:0 --amount 5 --wait-outcome
check_gateway_retries "${!RELEASE_COMMITS[@]}"
send_gateway_payments new >payments-new
for release in "${!RELEASE_COMMITS[@]}"; do
  print_answers "$release" 2 | diff "answers-$release" -
done

for process in gateway 0 1 2 3; do stop_process KILL $process; done
print_audit "$tierlog"
"$tierlog" audit --genesis genesis.json --archive bank-0/archive
for member in 1 2 3; do "$tierlog" audit --genesis genesis.json --data bank-$member/data; done
# A gateway without its table finds the keys of all releases in the log.
rm -r gateway
start_replicas 0 1 2 3
start_gateway
run_client 1 submit --from 1:0 --to 2:0 --amount 6 --wait-outcome
check_gateway_retries "${!RELEASE_COMMITS[@]}" new
for release in 0.3.0 0.4.0 0.5.0; do print_answers $release 0 | diff answers-$release -; done
