// testdata/generate.sh describes the test data.

import assert from "node:assert/strict";
import { test } from "node:test";
import { fileURLToPath } from "node:url";
import type { Genesis } from "./cluster.js";
import { type Receipt, readJson, verifyReceipt } from "./receipt.js";

const readTestData = (name: string) =>
  readJson(fileURLToPath(new URL(`../testdata/${name}`, import.meta.url)));
const genesis = readTestData("genesis.json") as Genesis;
const receipt = readTestData("receipt.json") as Receipt;
const [boundary = ""] = receipt.epoch_boundaries;

/** Changes the byte at `offset`, which counts from the end if it is negative. */
function alterByte(hex: string, offset: number): string {
  const bytes = Buffer.from(hex, "hex");
  const index = offset < 0 ? bytes.length + offset : offset;
  bytes.writeUInt8(bytes.readUInt8(index) ^ 1, index);
  return bytes.toString("hex");
}

test("accepts a receipt from after a change of the membership", () => {
  assert.equal(verifyReceipt(genesis, receipt).index, receipt.index);
});

const ALTERATIONS: [Partial<Receipt>, RegExp][] = [
  [{ index: receipt.index + 1n }, /shows the index/],
  [{ cluster_id: alterByte(receipt.cluster_id, 0) }, /another cluster/],
  [{ instruction_proof: alterByte(receipt.instruction_proof, 28) }, /not in the bundle/],
  [{ instruction_proof: alterByte(receipt.instruction_proof, -1) }, /not in the log/],
  [{ instruction_proof: `${receipt.instruction_proof}00` }, /trailing bytes/],
  [{ saved_checkpoint: alterByte(receipt.saved_checkpoint, 40) }, /another checkpoint/],
  [{ saved_checkpoint: alterByte(receipt.saved_checkpoint, -20) }, /wrongly signed/],
  [{ epoch_boundaries: [] }, /not of epoch 0/],
  // The byte is in the vote's committed height, which only the signature covers.
  [{ epoch_boundaries: [alterByte(boundary, -140)] }, /signature is wrong/],
];

for (const [alteration, cause] of ALTERATIONS) {
  test(`rejects a receipt with the cause ${cause}`, () => {
    assert.throws(() => verifyReceipt(genesis, { ...receipt, ...alteration }), cause);
  });
}
