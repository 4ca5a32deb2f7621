// Outcome proofs of docs/reference/formats.md: from an outcome to a checkpoint's state digest.

import { verifyOutcomeNames } from "./application.js";
import { readOrderCertificate, readProposalRef } from "./certificate.js";
import { check, computeSha256, type Decoder, hashInDomain } from "./encoding.js";
import { foldPath, readPath } from "./proof.js";

const OUTCOMES_LEAF = Buffer.of(3);

/** Indexed by the codes of docs/reference/ledger.md. */
export const OUTCOME_NAMES: Record<number, string> = {
  0: "settled",
  1: "malformed",
  2: "not_payer_member",
  3: "unknown_account",
  4: "insufficient_funds",
  5: "balance_overflow",
  6: "expired",
  7: "unreadable_message",
  16: "opened",
  17: "closed",
  18: "reserved",
  19: "voided",
  20: "account_closed",
  21: "currency_mismatch",
  22: "unknown_currency",
  23: "not_account_owner",
  24: "account_exists",
  25: "account_not_empty",
  26: "not_issuer",
  27: "unknown_reservation",
  28: "reservation_mismatch",
  29: "not_party",
  30: "limit_exceeded",
  200: "agent_updated",
  201: "agent_mismatch",
  202: "not_operator",
  203: "agent_governed",
  254: "wrong_application",
  255: "application_error",
};

export const readSummary = (decoder: Decoder) =>
  decoder.readWithEncoding(() => ({
    block: readProposalRef(decoder),
    logSize: decoder.readInt64(),
    leafCount: decoder.readInt64(),
    outcomeRoot: decoder.readHash(),
    streamsDigest: decoder.readHash(),
    applicationDigest: decoder.readHash(),
  }));

export function checkSummary(summary: ReturnType<typeof readSummary>, stateDigest: Buffer): void {
  check(
    hashInDomain("state", summary.encoding).equals(stateDigest),
    "the state is not the certified one",
  );
}

export const readOutcomeProof = (decoder: Decoder) => ({
  order: readOrderCertificate(decoder),
  summary: readSummary(decoder),
  block: decoder.readWithEncoding(() => ({
    firstIndex: decoder.readInt64(),
    codes: decoder.readBytes(),
  })),
  path: readPath(decoder),
});

/** Returns the outcome at `index`, or throws. The caller verifies the proof's certificate. */
export function verifyOutcome(
  proof: ReturnType<typeof readOutcomeProof>,
  index: bigint,
  schemaProof: string | undefined,
): string {
  const { order, summary, block, path } = proof;
  checkSummary(summary, order.checkpoint.stateDigest);
  const root = foldPath(path, computeSha256(OUTCOMES_LEAF, block.encoding));
  check(root.equals(summary.outcomeRoot), "the outcomes are not in the state");
  const names =
    schemaProof === undefined
      ? OUTCOME_NAMES
      : verifyOutcomeNames(schemaProof, summary.applicationDigest);
  const outcome = names[block.codes[Number(index - block.firstIndex)] ?? -1];
  check(outcome !== undefined, `the proof has no known outcome at index ${index}`);
  return outcome;
}
