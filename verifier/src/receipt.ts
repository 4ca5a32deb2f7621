// The section "Receipt file" of docs/reference/formats.md.

import { existsSync, readFileSync } from "node:fs";
import { dirname, join } from "node:path";
import { parse } from "lossless-json";
import { isLedgerIndex } from "./application.js";
import {
  readOrderCertificate,
  readSavedCheckpoint,
  verifyOrder,
  verifySaved,
} from "./certificate.js";
import { createFirstEpoch, createNextEpoch, type Genesis, listApplications } from "./cluster.js";
import { check, computeSha256, Decoder, parseHex } from "./encoding.js";
import { readOutcomeProof, verifyOutcome } from "./outcome.js";
import {
  computeRootAfterBlock,
  type LogEntry,
  readInstructionProof,
  verifyInstruction,
} from "./proof.js";
import { areOfOneLog, checkBoundaries, mayPrecedeTermlessPlan } from "./term.js";

export interface Receipt {
  format: string;
  cluster_id: string;
  id: string;
  index: bigint;
  instruction_sha256: string;
  instruction_proof: string;
  saved_checkpoint: string;
  epoch_boundaries: string[];
  outcome?: string;
  outcome_proof?: string;
  schema_proof?: string;
}

export interface VerifiedReceipt extends LogEntry {
  outcome: string | undefined;
  isOfLedger: boolean;
  /** Set if the file claims an outcome that cannot be tied to the instruction's log. */
  unprovenOutcomeCause?: string;
}

/** Parses every number as a bigint, because indexes and balances have 64 bits. */
export const parseJson = (text: string): unknown => parse(text, null, BigInt);

export const readJson = (path: string) => parseJson(new TextDecoder().decode(readFileSync(path)));

/** Adds the boundaries from the epoch chain file beside the receipt, if it has none of its own. */
export function readReceipt(path: string): Receipt {
  const receipt = readJson(path) as Receipt;
  const prefix = parseHex(receipt.cluster_id).toString("hex", 0, 8);
  const chainPath = join(dirname(path), `epochs-${prefix}.chain`);
  if (receipt.epoch_boundaries.length > 0 || !existsSync(chainPath)) {
    return receipt;
  }
  const orders = [Decoder.decodeHex(receipt.saved_checkpoint, readSavedCheckpoint).order];
  if (receipt.outcome_proof !== undefined) {
    orders.push(Decoder.decodeHex(receipt.outcome_proof, readOutcomeProof).order);
  }
  const lastEpoch = Math.max(...orders.map((order) => Number(order.checkpoint.epoch)));
  const chain = readFileSync(chainPath, "utf8").match(/\w+/g) ?? [];
  return { ...receipt, epoch_boundaries: chain.slice(0, lastEpoch) };
}

/** Returns epoch `number`, or the last one that the boundaries lead to. */
function followEpochs(genesis: Genesis, boundaries: string[], number: bigint) {
  let epoch = createFirstEpoch(genesis);
  for (const encoded of boundaries.slice(0, Number(number))) {
    const boundary = Decoder.decodeHex(encoded, readOrderCertificate);
    verifyOrder(boundary, epoch);
    check(boundary.checkpoint.nextEpoch !== undefined, "a boundary does not end its epoch");
    epoch = createNextEpoch(epoch, boundary.checkpoint.nextEpoch);
  }
  return epoch;
}

/** The receipt's index, and its boundaries up to epoch `number`, must have been verified. */
function isLedgerReceipt(genesis: Genesis, receipt: Receipt, number: bigint) {
  const boundaries = receipt.epoch_boundaries
    .slice(0, Number(number))
    .flatMap((encoded) =>
      listApplications(Decoder.decodeHex(encoded, readOrderCertificate).checkpoint),
    );
  return isLedgerIndex(genesis.application, boundaries, receipt.index);
}

/** Returns the instruction, its position and any proven outcome, or throws if it is invalid. */
export function verifyReceipt(genesis: Genesis, receipt: Receipt): VerifiedReceipt {
  const hasOutcome = receipt.format === "tierlog-outcome-receipt/1";
  check(hasOutcome || receipt.format === "tierlog-receipt/1", `format is ${receipt.format}`);
  const fieldCount = hasOutcome ? 11 + Number(receipt.schema_proof !== undefined) : 8;
  check(Object.keys(receipt).length === fieldCount, `expected exactly ${fieldCount} fields`);
  const saved = Decoder.decodeHex(receipt.saved_checkpoint, readSavedCheckpoint);
  const epoch = followEpochs(genesis, receipt.epoch_boundaries, saved.order.checkpoint.epoch);
  check(receipt.cluster_id === epoch.clusterId.toString("hex"), "it is of another cluster");
  verifySaved(saved, epoch);
  const proof = Decoder.decodeHex(receipt.instruction_proof, readInstructionProof);
  const entry = verifyInstruction(proof, saved.order.checkpoint.logRoot);
  check(receipt.id === entry.id, `the proof shows the id ${entry.id}`);
  check(receipt.index === entry.index, `the proof shows the index ${entry.index}`);
  const digest = computeSha256(entry.instruction).toString("hex");
  check(receipt.instruction_sha256 === digest, `the proof shows the SHA-256 ${digest}`);
  const boundaryCount = BigInt(receipt.epoch_boundaries.length);
  const boundaries = receipt.epoch_boundaries.map((encoded) =>
    Decoder.decodeHex(encoded, readOrderCertificate),
  );
  if (!hasOutcome) {
    check(boundaryCount === epoch.number, `it has surplus boundaries for epoch ${epoch.number}`);
    checkBoundaries(saved.order, boundaries, epoch);
    const isOfLedger = isLedgerReceipt(genesis, receipt, epoch.number);
    return { ...entry, outcome: undefined, isOfLedger };
  }
  // This verifier returns no time, so it does not read block_proof, whose epoch may be the latest.
  const lastEpoch = followEpochs(genesis, receipt.epoch_boundaries, boundaryCount);
  const outcomeProof = Decoder.decodeHex(receipt.outcome_proof ?? "", readOutcomeProof);
  const { order } = outcomeProof;
  const outcomeEpoch = followEpochs(genesis, receipt.epoch_boundaries, order.checkpoint.epoch);
  verifyOrder(order, outcomeEpoch);
  check(areOfOneLog([saved.order, order], boundaries), "the outcome is of another log");
  checkBoundaries(saved.order, boundaries, lastEpoch);
  checkBoundaries(order, boundaries, lastEpoch);
  const isLinked =
    !(mayPrecedeTermlessPlan(saved.order, epoch) || mayPrecedeTermlessPlan(order, outcomeEpoch)) ||
    order.checkpoint.logRoot.equals(saved.order.checkpoint.logRoot) ||
    order.checkpoint.logRoot.equals(computeRootAfterBlock(proof)) ||
    saved.order.vote.committed?.hash.equals(outcomeProof.summary.block.hash) === true;
  const isOfLedger = isLedgerReceipt(genesis, receipt, order.checkpoint.epoch);
  check(
    isOfLedger === (receipt.schema_proof === undefined),
    "expected a schema_proof exactly for the outcome of a jar",
  );
  const outcome = verifyOutcome(outcomeProof, entry.index, receipt.schema_proof);
  check(receipt.outcome === outcome, `the proof shows the outcome ${outcome}`);
  if (!isLinked) {
    const unprovenOutcomeCause = `the outcome at index ${entry.index} may be of another log: a certificate from before protocol version 3 does not show whether a recovery plan has discarded it. Once the cluster has that version, a member can get a new receipt with: tierlog read --id ${entry.id} --wait-outcome --receipt FILE`;
    return { ...entry, outcome: undefined, isOfLedger, unprovenOutcomeCause };
  }
  return { ...entry, outcome, isOfLedger };
}
