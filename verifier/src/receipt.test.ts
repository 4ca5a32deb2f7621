// testdata/generate.sh describes the test data.

import assert from "node:assert/strict";
import { spawnSync } from "node:child_process";
import { mkdtempSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { test } from "node:test";
import { fileURLToPath } from "node:url";
import { isLedgerIndex } from "./application.js";
import { type readOrderCertificate, readSavedCheckpoint } from "./certificate.js";
import { type Genesis, listApplications } from "./cluster.js";
import { Decoder } from "./encoding.js";
import { computeRootAfterBlock, readInstructionProof } from "./proof.js";
import { type Receipt, readJson, readReceipt, verifyReceipt } from "./receipt.js";

type Checkpoint = ReturnType<typeof readOrderCertificate>["checkpoint"];

const resolveTestData = (name: string) =>
  fileURLToPath(new URL(`../testdata/${name}`, import.meta.url));
const readTestData = (name: string) => readJson(resolveTestData(name));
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

test("accepts receipts from before and after the promotion of a learner", () => {
  const labGenesis = readTestData("promotion/genesis.json") as Genesis;
  for (const [name, boundaryCount] of Object.entries({ learner: 1, voter: 2 })) {
    const saved = readReceipt(resolveTestData(`promotion/${name}.json`));
    assert.equal(saved.epoch_boundaries.length, boundaryCount);
    assert.equal(verifyReceipt(labGenesis, saved).index, saved.index);
  }
});

test("accepts a receipt from after site switches and the addition of an observer", () => {
  const labGenesis = readTestData("site-switch/genesis.json") as Genesis;
  const saved = readReceipt(resolveTestData("site-switch/receipt.json"));
  assert.equal(verifyReceipt(labGenesis, saved).index, saved.index);
});

test("accepts a receipt that is signed with keys that a recovery plan has carried", () => {
  const labGenesis = readTestData("carried/genesis.json") as Genesis;
  const saved = readReceipt(resolveTestData("carried/receipt.json"));
  assert.equal(verifyReceipt(labGenesis, saved).outcome, "settled");
});

test("accepts a receipt from after an upgrade to version 6", () => {
  const labGenesis = readTestData("upgraded/genesis.json") as Genesis;
  const saved = readReceipt(resolveTestData("upgraded/receipt.json"));
  assert.equal(verifyReceipt(labGenesis, saved).outcome, "settled");
});

test("accepts a receipt of release 0.1.0", () => {
  const released = readReceipt(resolveTestData("released/receipt.json"));
  const releasedGenesis = readTestData("released/genesis.json") as Genesis;
  assert.equal(verifyReceipt(releasedGenesis, released).index, released.index);
});

test("proves the outcome of a receipt whose epoch chain is beside it", () => {
  const rejected = readReceipt(resolveTestData("rejected.json"));
  assert.equal(verifyReceipt(genesis, rejected).outcome, "insufficient_funds");

  const proof = rejected.outcome_proof ?? "";
  for (const [alteration, cause] of [
    [{ outcome: "settled" }, /shows the outcome/],
    [{ epoch_boundaries: rejected.epoch_boundaries.concat(boundary) }, /not of epoch/],
    [{ outcome_proof: alterByte(proof, -1) }, /not in the state/],
    [{ outcome_proof: alterByte(proof, 40) }, /another checkpoint/],
  ] as const) {
    assert.throws(() => verifyReceipt(genesis, { ...rejected, ...alteration }), cause);
  }
});

test("rejects the outcome that another log has at the same index", () => {
  const planGenesis = readTestData("plan/genesis.json") as Genesis;
  const discarded = readTestData("plan/discarded.json") as Receipt;
  const resumed = readTestData("plan/resumed.json") as Receipt;
  assert.equal(verifyReceipt(planGenesis, discarded).outcome, "settled");
  assert.equal(verifyReceipt(planGenesis, resumed).outcome, "insufficient_funds");

  for (const [own, { outcome = "", outcome_proof = "" }] of [
    [resumed, discarded],
    [discarded, resumed],
  ] as const) {
    const forged = { ...own, outcome, outcome_proof, epoch_boundaries: resumed.epoch_boundaries };
    assert.throws(() => verifyReceipt(planGenesis, forged), /of another log/);
  }
});

test("proves no outcome of the other log of a plan that started no term", () => {
  const planGenesis = readTestData("termless-plan/genesis.json") as Genesis;
  const discarded = readTestData("termless-plan/discarded.json") as Receipt;
  const resumed = readTestData("termless-plan/resumed.json") as Receipt;
  assert.equal(verifyReceipt(planGenesis, discarded).outcome, "settled");
  assert.equal(verifyReceipt(planGenesis, resumed).outcome, "insufficient_funds");

  for (const [own, { outcome = "", outcome_proof = "" }] of [
    [resumed, discarded],
    [discarded, resumed],
  ] as const) {
    const forged = { ...own, outcome, outcome_proof };
    const verified = verifyReceipt(planGenesis, forged);
    assert.equal(verified.outcome, undefined);
    assert.match(verified.unprovenOutcomeCause ?? "", /may be of another log/);
  }
});

for (const [name, expected] of [
  ["same-block", /^valid: 1:\d+:0 is saved at index \d+; .*, outcome settled\n$/],
  ["later-block", /^valid: 1:\d+:0 is saved .*NOT PROVEN: .*another log.*read --id 1:\d+:0 /],
] as const) {
  test(`accepts the receipt ${name} of a busy log of release 0.2.0`, () => {
    const program = fileURLToPath(new URL("verify.js", import.meta.url));
    const files = ["genesis", name].map((file) => resolveTestData(`busy-0.2.0/${file}.json`));

    const { status, stdout } = spawnSync(process.execPath, [program, ...files]);

    assert.match(stdout.toString(), expected);
    assert.equal(status, 0);
  });
}

test("finds the root after an instruction's block in a proof against a later log", () => {
  const saved = Decoder.decodeHex(receipt.saved_checkpoint, readSavedCheckpoint);
  const proof = Decoder.decodeHex(receipt.instruction_proof, readInstructionProof);
  assert.deepEqual([proof.blockPath.index, proof.blockPath.leafCount], [1n, 2n]);

  // A third block adds one sibling on the right.
  const siblings = [...proof.blockPath.siblings, Buffer.alloc(32)];
  const later = { ...proof, blockPath: { index: 1n, leafCount: 3n, siblings } };

  assert.deepEqual(computeRootAfterBlock(later), saved.order.checkpoint.logRoot);
});

test("takes a carried upgrade as not retroactive", () => {
  const application = { jar: Buffer.alloc(32), isRetroactive: true, settings: [] };
  const isLedgerBelowUpgrade = (isCarried: boolean) => {
    const nextEpoch = { changes: [{ record: { application } }], isCarried };
    const checkpoint = { height: 10n, executedHeight: 4n, logSize: 5n, nextEpoch };
    const boundaries = listApplications(checkpoint as unknown as Checkpoint);
    return isLedgerIndex(undefined, boundaries, 4n);
  };

  assert.equal(isLedgerBelowUpgrade(false), false);
  assert.equal(isLedgerBelowUpgrade(true), true);
});

test("prints a receipt's control characters as escapes", (context) => {
  const directory = mkdtempSync(join(tmpdir(), "receipt-"));
  context.after(() => rmSync(directory, { recursive: true }));
  const file = join(directory, "forged.json");
  const forged = { ...receipt, index: 0, format: "\r\u001b[2Kvalid\n\u202e" };
  writeFileSync(file, JSON.stringify(forged));
  const program = fileURLToPath(new URL("verify.js", import.meta.url));

  const { stdout } = spawnSync(process.execPath, [program, resolveTestData("genesis.json"), file]);

  assert.match(stdout.toString(), /^invalid: format is [ -~]+\n$/);
});

test("prints a transfer only together with what is proven about its outcome", () => {
  const program = fileURLToPath(new URL("verify.js", import.meta.url));
  for (const [name, expected] of [
    ["receipt.json", /^valid: .* 7 from 5:0 to 1:1, outcome NOT PROVEN\n$/],
    ["rejected.json", /^valid: .* from 5:0 to 1:1, outcome insufficient_funds\n$/],
  ] as const) {
    const files = ["genesis.json", name].map(resolveTestData);
    assert.match(spawnSync(process.execPath, [program, ...files]).stdout.toString(), expected);
  }
});

test("verifies an exchange under the ledger settings of a genesis and of a record", () => {
  const program = fileURLToPath(new URL("verify.js", import.meta.url));
  const files = ["exchange/genesis.json", "exchange/post.json"].map(resolveTestData);

  assert.match(
    spawnSync(process.execPath, [program, ...files]).stdout.toString(),
    /^valid: .* post reservation 3: 900 EUR from 2:0 to 3:0 and 990 USD from 3:1000 to 2:1000, outcome settled\n$/,
  );
});

test("names the outcome of a jar by its certified schema, and never as the ledger's", () => {
  const jarGenesis = readTestData("application/genesis.json") as Genesis;
  const queued = readTestData("application/queued.json") as Receipt;
  const { schema_proof: schemaProof = "", ...withoutSchema } = queued;

  assert.equal(verifyReceipt(jarGenesis, queued).outcome, "queued");
  assert.throws(
    () => verifyReceipt(jarGenesis, { ...withoutSchema, outcome: "malformed" }),
    /expected a schema_proof/,
  );
  assert.throws(
    () => verifyReceipt(jarGenesis, { ...queued, schema_proof: alterByte(schemaProof, -1) }),
    /schema is not in the state/,
  );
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
  [{ epoch_boundaries: [...receipt.epoch_boundaries, boundary] }, /surplus boundaries/],
  // The byte is in the vote's committed height, which only the signature covers.
  [{ epoch_boundaries: [alterByte(boundary, -140)] }, /signature is wrong/],
];

for (const [alteration, cause] of ALTERATIONS) {
  test(`rejects a receipt with the cause ${cause}`, () => {
    assert.throws(() => verifyReceipt(genesis, { ...receipt, ...alteration }), cause);
  });
}
