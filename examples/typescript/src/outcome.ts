// Outcome proofs of docs/formats.md: from an outcome to a checkpoint's state digest.

import { readOrderCertificate, readProposalRef } from "./certificate.js";
import { check, computeSha256, type Decoder, hashInDomain } from "./encoding.js";
import { foldPath, readPath } from "./proof.js";

const OUTCOMES_LEAF = Buffer.of(3);

/** Indexed by the codes of docs/ledger.md. */
const OUTCOME_NAMES = [
  "settled",
  "malformed",
  "not_payer_member",
  "unknown_account",
  "insufficient_funds",
  "balance_overflow",
  "expired",
  "unreadable_message",
];

export const readOutcomeProof = (decoder: Decoder) => ({
  order: readOrderCertificate(decoder),
  summary: decoder.readWithEncoding(() => ({
    block: readProposalRef(decoder),
    logSize: decoder.readInt64(),
    leafCount: decoder.readInt64(),
    outcomeRoot: decoder.readHash(),
    streamsDigest: decoder.readHash(),
    applicationDigest: decoder.readHash(),
  })),
  block: decoder.readWithEncoding(() => ({
    firstIndex: decoder.readInt64(),
    codes: decoder.readBytes(),
  })),
  path: readPath(decoder),
});

/** Returns the outcome at `index`, or throws. The caller verifies the proof's certificate. */
export function verifyOutcome(proof: ReturnType<typeof readOutcomeProof>, index: bigint): string {
  const { order, summary, block, path } = proof;
  const stateDigest = hashInDomain("state", summary.encoding);
  check(stateDigest.equals(order.checkpoint.stateDigest), "the state is not the certified one");
  const root = foldPath(path, computeSha256(OUTCOMES_LEAF, block.encoding));
  check(root.equals(summary.outcomeRoot), "the outcomes are not in the state");
  const outcome = OUTCOME_NAMES[block.codes[Number(index - block.firstIndex)] ?? -1];
  check(outcome !== undefined, `the proof has no known outcome at index ${index}`);
  return outcome;
}
