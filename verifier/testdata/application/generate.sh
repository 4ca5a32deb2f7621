#!/usr/bin/env bash
# Replaces the receipt of a queued payment, in a lab whose genesis and first governance record both
# pin the example application. The replicas listen on eight ports from BASE_PORT on.
set -euo pipefail
output_directory=$(dirname "$(readlink -f "${BASH_SOURCE[0]}")")
cd "$output_directory/../../.."
lab=$(mktemp -d)
trap './tierlog lab down --dir "$lab" && rm -r "$lab"' EXIT

./tierlog lab up --dir "$lab" --members 4 --base-port "${BASE_PORT:-24500}" \
  --application tierlog-cli/target/example-application.jar
./tierlog governance propose --lab "$lab" --out "$lab/proposal.json" --retroactive \
  --application tierlog-cli/target/example-application.jar
for member in 0 1 2; do
  ./tierlog governance sign --lab "$lab" --member "$member" --out "$lab/signature-$member.json" \
    "$lab/proposal.json"
done
./tierlog governance submit --lab "$lab" --member 0 "$lab/proposal.json" "$lab"/signature-*.json

./tierlog submit --lab "$lab" --wait-outcome --self-contained --receipts "$lab/receipts" --member 0 \
  --from 0:0 --to 1:0 --amount 2000000000000
cp "$lab"/receipts/*.json "$output_directory/queued.json"
cp "$lab/genesis.json" "$output_directory"
