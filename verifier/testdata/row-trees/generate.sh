#!/usr/bin/env bash
# Replaces the state proofs of protocol version 6: a receipt, two feed pages and a query, in a lab
# that runs the example application. The replicas and a gateway listen on ten ports from BASE_PORT on.
set -euo pipefail
output_directory=$(dirname "$(readlink -f "${BASH_SOURCE[0]}")")
cd "$output_directory/../../.."
base_port=${BASE_PORT:-24500}
gateway=127.0.0.1:$((base_port + 9))
lab=$(mktemp -d)
trap 'kill $(jobs -p) || true; wait; ./tierlog lab down --dir "$lab" && rm -r "$lab"' EXIT

fetch_file() {
  curl -fs --retry 120 --retry-delay 1 --retry-all-errors --output "$output_directory/$1.json" "$gateway/v1/$2"
}

./tierlog lab up --dir "$lab" --members 4 --base-port "$base_port" --accounts-per-member 100 \
  --application tierlog-cli/target/example-application.jar
./tierlog submit --lab "$lab" --wait-outcome --self-contained --receipts "$lab/receipts" --member 0 \
  --from 0:0 --to 1:0 --amount 2000000000000
cp "$lab"/receipts/*.json "$output_directory/queued.json"
./tierlog submit --lab "$lab" --wait-outcome --receipts "$lab/later" --member 2 --from 2:7 --to 1:0 --amount 5

./tierlog gateway --lab "$lab" --member 1 --data "$lab/gateway" --http "$gateway" \
  --grpc "127.0.0.1:$((base_port + 8))" &
fetch_file events 'members/1/feed-page?cursor=0'
fetch_file no-events 'members/3/feed-page?cursor=0'
fetch_file queue 'tables/queues/proof'
fetch_file accounts 'tables/accounts/proof?first_key=00000002&last_key=00000002'
cp "$lab/genesis.json" "$output_directory"
