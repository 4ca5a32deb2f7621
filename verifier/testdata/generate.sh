#!/usr/bin/env bash
# Replaces the test data, after a change of the formats. The receipt is from a lab of 9 members in 2
# committees, after a governance record that removed member 3 and replaced the keys of member 5.
set -euo pipefail
output_directory=$(dirname "$(readlink -f "${BASH_SOURCE[0]}")")
cd "$output_directory/../.."
lab=$(mktemp -d)
trap './tierlog lab down --dir "$lab" && rm -r "$lab"' EXIT

./tierlog lab up --dir "$lab" --members 9 --committees 2 --network networks/continental.json
keys=$lab/replicas/5/keys
./tierlog keygen --plain --from "$keys" --dir "$keys.next" --rotate replica
./tierlog submit --lab "$lab" --member 0 --from 0:0 --to 1:0 --amount 1 --receipts "$lab/earlier"
./tierlog governance propose --lab "$lab" --out "$lab/proposal.json" --remove-member 3 \
  --update-member "5=$keys.next/member.json"
for member in 0 1 2 4 6 7; do
  ./tierlog governance sign --lab "$lab" --member "$member" --out "$lab/signature-$member.json" \
    "$lab/proposal.json"
done
./tierlog governance submit --lab "$lab" --member 0 "$lab/proposal.json" "$lab"/signature-*.json
./tierlog submit --lab "$lab" --member 5 --from 5:0 --to 1:1 --amount 7 --receipts "$lab/receipts" \
  --self-contained
# A rejected transfer exits with 1.
./tierlog submit --lab "$lab" --member 5 --from 5:0 --to 1:1 --amount 5000000000000 \
  --receipts "$lab/rejected" --wait-outcome || (($? == 1))
rm -f "$output_directory"/*.chain
cp "$lab"/rejected/*.chain "$output_directory"
cp "$lab"/rejected/*.json "$output_directory/rejected.json"
cp "$lab/genesis.json" "$output_directory"
cp "$lab"/receipts/*.json "$output_directory/receipt.json"
