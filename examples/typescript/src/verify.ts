// Verifies a receipt offline.
// Usage: verify.js GENESIS_FILE RECEIPT_FILE

import type { Genesis } from "./cluster.js";
import { check } from "./encoding.js";
import { describeInstruction } from "./instruction.js";
import { readJson, readReceipt, verifyReceipt } from "./receipt.js";

/** A message may quote the receipt, whose control characters could rewrite a terminal's line. */
const escapeLine = (text: string) =>
  text.replace(/[^ -~]/gu, (character) => `\\u{${character.codePointAt(0)?.toString(16)}}`);

try {
  const [genesisFile, receiptFile] = process.argv.slice(2);
  check(
    genesisFile !== undefined && receiptFile !== undefined,
    "usage: verify.js GENESIS_FILE RECEIPT_FILE",
  );
  const { id, index, instruction, outcome, isOfLedger } = verifyReceipt(
    readJson(genesisFile) as Genesis,
    readReceipt(receiptFile),
  );
  // A saved transfer has moved money only if its outcome is settled.
  const subject = isOfLedger ? describeInstruction(instruction) : "application_instruction";
  const description = `${subject}, outcome ${outcome ?? "NOT PROVEN"}`;
  console.log(`valid: ${id} is saved at index ${index}; ${description}`);
} catch (error) {
  console.log(escapeLine(`invalid: ${error instanceof Error ? error.message : error}`));
  process.exitCode = 1;
}
