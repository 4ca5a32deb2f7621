#!/usr/bin/env bash
# Replaces the feed pages of a lab in which member 0 pays member 1 at the indexes 0 and 2. A jar
# executes index 1, with an event for member 0 only. Member 2 then reserves money for member 3, which
# expires directly before a second upgrade.
# The replicas and a gateway listen on ten ports from BASE_PORT on. It needs JAVA_HOME.
set -euo pipefail
output_directory=$(dirname "$(readlink -f "${BASH_SOURCE[0]}")")
cd "$output_directory/../../.."
base_port=${BASE_PORT:-24500}
gateway=127.0.0.1:$((base_port + 9))
lab=$(mktemp -d)
trap 'kill $(jobs -p) || true; wait; ./tierlog lab down --dir "$lab" && rm -r "$lab"' EXIT

submit_transfer() {
  ./tierlog submit --lab "$lab" --receipts "$lab/receipts" --member 0 --wait-outcome \
    --from 0:0 --to 1:0 --amount 5
}

apply_changes() {
  local directory member
  directory=$(mktemp -d -p "$lab")
  ./tierlog governance propose --lab "$lab" --out "$directory/proposal.json" "$@"
  for member in 0 1 2; do
    ./tierlog governance sign --lab "$lab" --member "$member" \
      --out "$directory/signature-$member.json" "$directory/proposal.json"
  done
  ./tierlog governance submit --lab "$lab" --member 0 "$directory"/{proposal,signature-*}.json
}

./tierlog lab up --dir "$lab" --members 4 --base-port "$base_port" \
  --app-setting default_currency=EUR
mkdir -p "$lab/classes/META-INF/services"
echo org.zinnia.tierlog.cli.RecordingApplication \
  >"$lab/classes/META-INF/services/org.zinnia.tierlog.application.ApplicationFactory"
"$JAVA_HOME/bin/javac" -proc:none -cp 'tierlog-cli/target/lib/*' -d "$lab/classes" \
  tierlog-cli/src/test/java/org/zinnia/tierlog/cli/RecordingApplication.java
"$JAVA_HOME/bin/jar" --create --file "$lab/recording.jar" -C "$lab/classes" .

submit_transfer
apply_changes --application "$lab/recording.jar"
submit_transfer
apply_changes --built-in-ledger
submit_transfer

./tierlog gateway --lab "$lab" --member 2 --data "$lab/gateway" --http "$gateway" \
  --grpc "127.0.0.1:$((base_port + 8))" &
for member in 0 1; do
  for cursor in 0 2; do
    curl -fs --retry 120 --retry-delay 1 --retry-all-errors \
      --output "$output_directory/member-$member-from-$cursor.json" \
      "$gateway/v1/members/$member/feed-page?cursor=$cursor"
  done
done
./tierlog submit --lab "$lab" --receipts "$lab/receipts" --member 2 --wait-outcome \
  --reserve --leg 2:0,3:0,7,EUR --expires-at "$(date -u -d '10 seconds' +%FT%TZ)"
sleep 12
apply_changes --application "$lab/recording.jar"
submit_transfer
curl -fs "$gateway/v1/application" >/dev/null
curl -fs --output "$output_directory/last-expiry.json" "$gateway/v1/members/3/feed-page?cursor=0"
cp "$lab/genesis.json" "$output_directory"
