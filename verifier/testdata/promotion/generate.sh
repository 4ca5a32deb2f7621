#!/usr/bin/env bash
# Replaces the receipts of a lab of 4 members that adds a fifth: one from while that is a learner,
# and one from after its promotion. The replicas listen on ten ports from BASE_PORT on.
set -euo pipefail
output_directory=$(dirname "$(readlink -f "${BASH_SOURCE[0]}")")
cd "$output_directory/../../.."
lab=$(mktemp -d)
port=${BASE_PORT:-24100}
trap 'jobs -p | xargs -r kill; wait; ./tierlog lab down --dir "$lab" && rm -r "$lab"' EXIT

write_receipt() {
  ./tierlog submit --lab "$lab" --member 0 --from 0:0 --to 4:0 --amount 1 --receipts "$lab/$1" \
    --self-contained
  cp "$lab/$1"/*.json "$output_directory/$1.json"
}

./tierlog lab up --dir "$lab" --members 4 --base-port $((port + 2))
mkdir "$lab/joiner"
./tierlog keygen --plain --dir "$lab/joiner/keys" --name joiner --region local --accounts 1 \
  --opening-balance 0 --peer-address "127.0.0.1:$port" --client-address "127.0.0.1:$((port + 1))"
./tierlog governance propose --lab "$lab" --out "$lab/proposal.json" \
  --add-member "$lab/joiner/keys/member.json"
for member in 0 1 2; do
  ./tierlog governance sign --lab "$lab" --member "$member" --out "$lab/signature-$member.json" \
    "$lab/proposal.json"
done
./tierlog governance submit --lab "$lab" --member 0 "$lab/proposal.json" "$lab"/signature-*.json
write_receipt learner

printf '%s\n' 'member = 4' 'genesis_file = "../genesis.json"' 'key_directory = "keys"' \
  'data_directory = "data"' >"$lab/joiner/replica.toml"
./tierlog start --config "$lab/joiner/replica.toml" &
until [[ $(./tierlog governance show --lab "$lab") == *"quorum 4"* ]]; do
  kill -0 $!
done
write_receipt voter
cp "$lab/genesis.json" "$output_directory"
