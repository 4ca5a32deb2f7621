#!/usr/bin/env bash
# Replaces the feed pages of a lab in which member 2 has every kind of event, and member 0 none.
# The replicas and a gateway listen on ten ports from BASE_PORT on.
set -euo pipefail
output_directory=$(dirname "$(readlink -f "${BASH_SOURCE[0]}")")
cd "$output_directory/../../.."
base_port=${BASE_PORT:-24500}
gateway=127.0.0.1:$((base_port + 9))
lab=$(mktemp -d)
trap 'kill $(jobs -p) || true; wait; ./tierlog lab down --dir "$lab" && rm -r "$lab"' EXIT

submit_as() {
  ./tierlog submit --lab "$lab" --receipts "$lab/receipts" --member "$@"
}

fetch_page() {
  local name=$1 member=$2 cursor=$3
  curl -fs --retry 120 --retry-delay 1 --retry-all-errors --output "$output_directory/$name.json" \
    "$gateway/v1/members/$member/feed-page?cursor=$cursor"
}

./tierlog lab up --dir "$lab" --members 4 --base-port "$base_port" --app-setting default_currency=EUR
./tierlog governance propose --lab "$lab" --out "$lab/proposal.json" --app-setting issuer.USD=1
for member in 0 1 2; do
  ./tierlog governance sign --lab "$lab" --member "$member" --out "$lab/signature-$member.json" \
    "$lab/proposal.json"
done
./tierlog governance submit --lab "$lab" --member 0 "$lab/proposal.json" "$lab"/signature-*.json

submit_as 2 --open-account 2:1000 --currency USD
submit_as 1 --fund 2:1000 --amount 990 --currency USD
submit_as 1 --from 1:0 --to 3:0 --amount 4
submit_as 3 --from 3:0 --to 2:0 --amount 5
submit_as 2 --from 2:0 --to 3:0 --amount 6 --expires-at 2001-01-01T00:00Z
submit_as 2 --reserve --leg 2:0,3:0,900,EUR --expires-at 2999-01-01T00:00Z
submit_as 3 --post 5 --leg 2:0,3:0,900,EUR
submit_as 3 --leg 3:0,1:0,1,EUR --leg 3:0,2:1,2,EUR
submit_as 1 --defund 2:1000 --amount 990 --currency USD
submit_as 2 --close-account 2:1000
submit_as 2 --reserve --leg 2:0,3:0,7,EUR --expires-at 2999-01-01T00:00Z
submit_as 3 --void 10
submit_as 2 --reserve --leg 2:0,3:0,8,EUR --expires-at "$(date --utc --date '15 seconds' +%FT%TZ)"
until [[ $(./tierlog read --lab "$lab" --member 2 --reservation 12) == *'is not pending'* ]]; do
  sleep 1
done

./tierlog gateway --lab "$lab" --member 2 --data "$lab/gateway" --http "$gateway" \
  --grpc "127.0.0.1:$((base_port + 8))" &
fetch_page whole 2 0
fetch_page suffix 2 4
fetch_page end 2 14
fetch_page empty 0 0
cp "$lab/genesis.json" "$output_directory"
