// testdata/row-trees/generate.sh describes the test data.

import assert from "node:assert/strict";
import { test } from "node:test";
import { fileURLToPath } from "node:url";
import { verifyOutcomeNames } from "./application.js";
import { Decoder, parseHex } from "./encoding.js";
import {
  type FeedPage,
  FeedVerifier,
  type Genesis,
  type Receipt,
  readJson,
  verifyReceipt,
} from "./index.js";
import { readStateProof } from "./state.js";

const readTestData = (name: string) =>
  readJson(fileURLToPath(new URL(`../testdata/row-trees/${name}.json`, import.meta.url)));
const genesis = readTestData("genesis") as Genesis;

function readQuery(name: string) {
  const file = readTestData(name) as { state_summary: string; state_proof: string };
  const proof = Decoder.decodeHex(file.state_proof, readStateProof);
  assert.deepEqual(proof.root, parseHex(file.state_summary).subarray(-32));
  return proof;
}

const verifyPage = (page: FeedPage) =>
  new FeedVerifier(genesis).verifyPage(page, { member: Number(page.member), cursor: page.cursor });

test("names an outcome by a schema proof of version 6, and by none with an altered byte", () => {
  const queued = readTestData("queued") as Receipt;
  const schemaProof = parseHex(queued.schema_proof ?? "");

  assert.equal(schemaProof[0], 3);
  assert.equal(verifyReceipt(genesis, queued).outcome, "queued");
  for (let offset = 0; offset < schemaProof.length; offset++) {
    const altered = Buffer.from(schemaProof);
    altered.writeUInt8(altered.readUInt8(offset) ^ 1, offset);
    assert.throws(() =>
      verifyOutcomeNames(
        altered.toString("hex"),
        Decoder.decodeBytes(schemaProof, readStateProof).root,
      ),
    );
  }
});

test("verifies a feed of version 6, and that a member has none", () => {
  assert.equal(verifyPage(readTestData("events") as FeedPage).events.length, 1);
  assert.deepEqual(verifyPage(readTestData("no-events") as FeedPage).events, []);
});

test("finds rows below branches, proves absence, and refuses an omitted key", () => {
  const proof = readQuery("accounts");
  const findAccount = (key: string) => proof.findValue(0, parseHex(key))?.readIntBE(0, 6);

  assert.equal(findAccount("0000000200000007"), (findAccount("0000000200000063") ?? 0) - 5);
  assert.equal(findAccount("0000000200000064"), undefined);
  assert.equal(findAccount("0000000200010000"), undefined);
  assert.equal(findAccount("0000000400000000"), undefined);
  assert.equal(proof.findValue(200, parseHex("00")), undefined);
  assert.throws(() => findAccount("0000000100000000"), /omits the key/);
  assert.throws(() => proof.findValue(66, Buffer.alloc(9)), /omits the key/);
});

test("reads a row that has an owner", () => {
  assert.equal(readQuery("queue").findValue(66, Buffer.alloc(9))?.length, 32);
});
