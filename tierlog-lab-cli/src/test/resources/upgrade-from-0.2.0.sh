#!/usr/bin/env bash
# Founds a cluster with release 0.2.0 in the working directory, follows the staged upgrade, and
# expects the earlier answers from the new build. Usage: upgrade-from-0.2.0.sh CHECKOUT NEW_BUILD
set -euxo pipefail

readonly CHECKOUT=$1 NEW_BUILD=$2 RELEASE_COMMIT=fff5327
# Concurrent builds on one machine use different addresses.
readonly HOST=127.96.$((RANDOM % 256)).$((1 + RANDOM % 254))
readonly GATEWAY=$HOST:29530
declare -A pids
trap 'kill -KILL "${pids[@]}" || true' EXIT

mkdir release
git -C "$CHECKOUT" archive $RELEASE_COMMIT | tar --extract --directory release
tierlog=$PWD/release/tierlog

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
  "$tierlog" gateway --genesis genesis.json --member 0 --key bank-0/keys/client.key \
    --data gateway --http "$GATEWAY" --grpc "$HOST:29531" \
    --participants release/examples/iso20022/participants.json &>>gateway.log &
  pids[gateway]=$!
}

stop_process() {
  kill "-$1" "${pids[$2]}"
  wait "${pids[$2]}" || true
  unset "pids[$2]"
}

# Prints the index and the status of each payment. A second call repeats them.
send_gateway_payments() {
  fetch_url "$GATEWAY/v1/payments" -H 'Idempotency-Key: invoice-1' \
    -H 'Content-Type: application/json' -d '{"from": "0:1", "to": "3:2", "amount": 70}' |
    grep -o '"index":[0-9]*'
  fetch_url "$GATEWAY/v1/iso20022" -H 'Content-Type: application/xml' \
    --data-binary @release/examples/iso20022/pacs.008.xml |
    tr -d '\n' | sed 's|</TxInfAndSts>|\n|g' | grep ACSC | grep -o '<ClrSysRef>[0-9]*'
}

print_answers() {
  run_client 1 read --count "$log_size" --replica "$1"
  run_client 0 statement --since 0 --as-of "$log_size"
  "$tierlog" verify --genesis genesis.json released-receipts/*.json
  fetch_url "$GATEWAY/v1/members/3/incoming-payments?first_index=0&end_index=$log_size" |
    grep -oE '"(index|amount|attachment)":[^,}]*'
}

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
cluster_id=$("$tierlog" genesis --name released --seed 1 --round-trip-ms 100 --epoch-s 60 \
  --out genesis.json --json bank-*/keys/member.json | grep -oP '"cluster_id" ?: ?"\K[0-9a-f]+')
for member in 0 1 2 3; do
  "$tierlog" format --config bank-$member/replica.toml --cluster-id "$cluster_id"
done
start_replicas 0 1 2 3
start_gateway
for expiry in 2999-01-01T00:00Z 2001-01-01T00:00Z; do
  # The expired payment exits with 1.
  run_client 0 submit --from 0:2 --to 1:0 --amount 100 --expires-at $expiry --wait-outcome \
    --receipts released-receipts || (($? == 1))
done
send_gateway_payments >released-payments
stop_process TERM 2
rm -r bank-2/data
start_replicas 2
log_size=$(run_client 0 read --json | grep -oP '"log_size":\K[0-9]+')
print_answers 2 >released-answers

tierlog=$NEW_BUILD/bin/tierlog
stop_process TERM gateway
start_gateway
send_gateway_payments | diff released-payments -
for member in 0 1 2 3; do ln --symbolic "$NEW_BUILD" bank-$member/builds/3; done
"$tierlog" governance propose --genesis genesis.json --protocol-version 3 --out proposal.json
for member in 0 1 2; do
  "$tierlog" governance sign --genesis genesis.json --member $member \
    --key bank-$member/keys/vote.key --out signature-$member.json proposal.json
done
run_client 0 governance submit proposal.json signature-*.json

run_client 1 submit --from 1:0 --to 2:0 --amount 5 --wait-outcome
send_gateway_payments | diff released-payments -
print_answers 2 | diff released-answers -
for member in 0 1 2 3; do
  fetch_url "$HOST:2952$member/readyz"
  grep --quiet --fixed-strings "$NEW_BUILD" "/proc/${pids[$member]}/cmdline"
done
for member in 0 1 2 3; do stop_process KILL $member; done
for member in 0 1 2 3; do
  "$tierlog" audit --genesis genesis.json --data bank-$member/data
done
start_replicas 0 1 2 3
run_client 1 submit --from 1:0 --to 2:0 --amount 6 --wait-outcome
print_answers 0 | diff released-answers -
