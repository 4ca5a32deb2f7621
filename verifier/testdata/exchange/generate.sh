#!/usr/bin/env bash
# Replaces the receipt of an exchange of two currencies, in a lab whose genesis and first governance
# record both have ledger settings. The replicas listen on eight ports from BASE_PORT on.
set -euo pipefail
output_directory=$(dirname "$(readlink -f "${BASH_SOURCE[0]}")")
cd "$output_directory/../../.."
lab=$(mktemp -d)
trap './tierlog lab down --dir "$lab" && rm -r "$lab"' EXIT

submit_as() {
  ./tierlog submit --lab "$lab" --wait-outcome --self-contained --receipts "$receipts" --member "$@"
}

./tierlog lab up --dir "$lab" --members 4 --base-port "${BASE_PORT:-24500}" \
  --app-setting default_currency=EUR --app-setting issuer.EUR=0
./tierlog governance propose --lab "$lab" --out "$lab/proposal.json" --app-setting issuer.USD=1
for member in 0 1 2; do
  ./tierlog governance sign --lab "$lab" --member "$member" --out "$lab/signature-$member.json" \
    "$lab/proposal.json"
done
./tierlog governance submit --lab "$lab" --member 0 "$lab/proposal.json" "$lab"/signature-*.json

legs=(--leg "2:0,3:0,900,EUR" --leg "3:1000,2:1000,990,USD")
receipts=$lab/earlier
submit_as 2 --open-account 2:1000 --currency USD
submit_as 3 --open-account 3:1000 --currency USD
submit_as 1 --fund 3:1000 --amount 990 --currency USD
submit_as 2 --reserve "${legs[@]}" --expires-at 2999-01-01T00:00Z
receipts=$lab/post
submit_as 3 --post 3 "${legs[@]}"
cp "$receipts"/*.json "$output_directory/post.json"
cp "$lab/genesis.json" "$output_directory"
