import assert from "node:assert/strict";
import { test } from "node:test";
import { EVENT_TYPES } from "./events.js";
import type { FeedEvent } from "./feed.js";
import { describeInstruction } from "./instruction.js";
import { listStatementLines } from "./statement.js";

const decodeInstruction = (fields: string) =>
  Buffer.concat([Buffer.from("\x03TLLEDGER"), Buffer.from(fields.replaceAll(" ", ""), "hex")]);

const PAYMENT = decodeInstruction(
  "08 7fffffffffffffff 0000000000000000 0000000100000004 0000000000000064 555344 0000000141 00000000 0000000142 0000000143",
);
const ASSIGNMENT = decodeInstruction("09 0000000142 00000000");
const CHOICE = decodeInstruction("0a 0000000142 0000000100000004 555344");

const listLines = (instruction: Buffer, type: number, payload = Buffer.of()) =>
  listStatementLines(1, {
    position: 7n,
    timestampMs: 1n,
    isOfLedger: true,
    type,
    payload,
    entry: { id: "0:0:0", instruction },
  } as FeedEvent);

test("describes the instructions of the directory, and no truncated one", () => {
  assert.deepEqual([PAYMENT, ASSIGNMENT, CHOICE].map(describeInstruction), [
    "agent_payment A to B: 100 USD from 0:0 to 1:4",
    "assign_agent B to member 0",
    "choose_agent_account B 1:4 in USD",
  ]);
  for (const instruction of [PAYMENT, ASSIGNMENT, CHOICE]) {
    for (let length = 0; length < instruction.length; length++) {
      assert.equal(describeInstruction(instruction.subarray(0, length)), "not a transfer");
    }
  }
  assert.equal(describeInstruction(decodeInstruction("09 0000000162 00000000")), "not a transfer");
});

test("a payment between agents is a transfer, and a change of the directory has no line", () => {
  const [line] = listLines(PAYMENT, EVENT_TYPES.transferRejected, Buffer.of(201));

  assert.deepEqual(
    [line?.kind, line?.outcome, line?.payee, line?.currency, line?.agents],
    ["transfer", "agent_mismatch", "1:4", "USD", ["A", "B"]],
  );
  assert.deepEqual(listLines(ASSIGNMENT, EVENT_TYPES.executed), []);
  assert.deepEqual(listLines(CHOICE, EVENT_TYPES.executed), []);
});
