// Saves one payment through a gateway, and prints the receipt that proves its outcome.
// Usage: submit.js HOST:PORT IDEMPOTENCY_KEY FROM TO AMOUNT

import assert from "node:assert/strict";
import { fileURLToPath } from "node:url";
import { promisify } from "node:util";
import { Client, credentials } from "@grpc/grpc-js";
import { loadSync, type ServiceDefinition } from "@grpc/proto-loader";

const PROTO_URL = new URL("../gateway.proto", import.meta.url);

const [address, idempotencyKey, from, to, amount] = process.argv.slice(2);
assert(
  address !== undefined && /^[0-9]{1,18}$/.test(amount ?? ""),
  "usage: submit.js HOST:PORT IDEMPOTENCY_KEY FROM TO AMOUNT",
);
const definitions = loadSync(fileURLToPath(PROTO_URL), { longs: String, enums: String });
const service = definitions["tierlog.gateway.v1.Gateway"] as ServiceDefinition;
const client = new Client(address, credentials.createInsecure());

function callMethod<Response>(name: string, request: object): Promise<Response> {
  const method = service[name];
  assert(method !== undefined, `the gateway has no method ${name}`);
  const { path, requestSerialize, responseDeserialize } = method;
  return promisify<object | undefined>((callback) =>
    client.makeUnaryRequest(path, requestSerialize, responseDeserialize, request, callback),
  )() as Promise<Response>;
}

const { results } = await callMethod<{ results: { status: string }[] }>("SubmitPayments", {
  payments: [{ idempotencyKey, from, to, amount }],
});
const status = results[0]?.status;
assert(
  status === "SUBMIT_STATUS_SAVED" || status === "SUBMIT_STATUS_REPLAYED",
  `the payment has the status ${status}`,
);
const { receiptJson } = await callMethod<{ receiptJson: string }>("GetReceipt", {
  idempotencyKey,
  proveOutcome: true,
});
process.stdout.write(receiptJson);
client.close();
