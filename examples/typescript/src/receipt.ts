// The section "Receipt file" of docs/formats.md.

import { readFileSync } from "node:fs";
import { parse } from "lossless-json";
import {
  readOrderCertificate,
  readSavedCheckpoint,
  verifyOrder,
  verifySaved,
} from "./certificate.js";
import { createFirstEpoch, createNextEpoch, type Genesis } from "./cluster.js";
import { check, computeSha256, Decoder } from "./encoding.js";
import { readInstructionProof, verifyInstruction } from "./proof.js";

export interface Receipt {
  format: string;
  cluster_id: string;
  id: string;
  index: bigint;
  instruction_sha256: string;
  instruction_proof: string;
  saved_checkpoint: string;
  epoch_boundaries: string[];
}

/** Parses every number as a bigint, because indexes and balances have 64 bits. */
export const readJson = (path: string) =>
  parse(new TextDecoder().decode(readFileSync(path)), null, BigInt);

/** Returns the instruction and its position in the log, or throws if the receipt is invalid. */
export function verifyReceipt(genesis: Genesis, receipt: Receipt) {
  let epoch = createFirstEpoch(genesis);
  check(receipt.format === "tierlog-receipt/1", `format is ${receipt.format}`);
  check(Object.keys(receipt).length === 8, "the receipt does not have exactly 8 fields");
  check(receipt.cluster_id === epoch.clusterId.toString("hex"), "it is of another cluster");
  for (const encoded of receipt.epoch_boundaries) {
    const boundary = Decoder.decodeHex(encoded, readOrderCertificate);
    verifyOrder(boundary, epoch);
    check(boundary.checkpoint.nextEpoch !== undefined, "a boundary does not end its epoch");
    epoch = createNextEpoch(epoch, boundary.checkpoint.nextEpoch);
  }
  const saved = Decoder.decodeHex(receipt.saved_checkpoint, readSavedCheckpoint);
  verifySaved(saved, epoch);
  const proof = Decoder.decodeHex(receipt.instruction_proof, readInstructionProof);
  const entry = verifyInstruction(proof, saved.order.checkpoint.logRoot);
  check(receipt.id === entry.id, `the proof shows the id ${entry.id}`);
  check(receipt.index === entry.index, `the proof shows the index ${entry.index}`);
  const digest = computeSha256(entry.instruction).toString("hex");
  check(receipt.instruction_sha256 === digest, `the proof shows the SHA-256 ${digest}`);
  return entry;
}
