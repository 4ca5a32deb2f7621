import assert from "node:assert/strict";
import { test } from "node:test";
import { fileURLToPath } from "node:url";
import type { Genesis } from "./cluster.js";
import { type Receipt, readJson, readReceipt, verifyReceipt } from "./receipt.js";

const resolveTestData = (name: string) =>
  fileURLToPath(new URL(`../testdata/joined-chain/${name}.json`, import.meta.url));

const genesis = readJson(resolveTestData("genesis")) as Genesis;
const discarded = readReceipt(resolveTestData("discarded"));
const upgraded = readReceipt(resolveTestData("upgraded"));
const carried = readReceipt(resolveTestData("carried"));

const replaceBoundary = (receipt: Receipt, epoch: number, source: Receipt) => ({
  ...receipt,
  epoch_boundaries: receipt.epoch_boundaries.map((own, index) =>
    index === epoch ? (source.epoch_boundaries[index] ?? "") : own,
  ),
});

test("from version 5, rejects a record that a plan without a term has discarded", () => {
  for (const receipt of [upgraded, carried]) {
    assert.equal(verifyReceipt(genesis, receipt).outcome, "settled");
    const joined = replaceBoundary(receipt, 0, discarded);
    assert.throws(() => verifyReceipt(genesis, joined), /signature is wrong/);
  }
});

test("from version 5, rejects a boundary that a plan with a term has discarded", () => {
  const joined = replaceBoundary(carried, 3, upgraded);
  assert.throws(() => verifyReceipt(genesis, joined), /discarded an epoch boundary/);
});
