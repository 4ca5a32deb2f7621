import assert from "node:assert/strict";
import { test } from "node:test";
import { fileURLToPath } from "node:url";
import type { Genesis } from "./cluster.js";
import { readJson, readReceipt, verifyReceipt } from "./receipt.js";

const resolveTestData = (name: string) =>
  fileURLToPath(new URL(`../testdata/named-processes/${name}`, import.meta.url));

test("accepts a receipt from after a boundary that names a recovery plan's processes", () => {
  const saved = readReceipt(resolveTestData("receipt.json"));
  const genesis = readJson(resolveTestData("genesis.json")) as Genesis;
  assert.equal(verifyReceipt(genesis, saved).index, saved.index);
});
