// Order certificates and saved checkpoints of docs/reference/formats.md.

import { bls12_381 } from "@noble/curves/bls12-381.js";
import { ed25519 } from "@noble/curves/ed25519.js";
import { type Epoch, findCommittee, getVoteContext, readNextEpoch } from "./cluster.js";
import { check, type Decoder, encodeTag, hashInDomain } from "./encoding.js";

const FIRST_VERSION_WITH_LOCK_REPLIES = 4;
const CIPHERSUITE = "BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_";
const TOP_LAYER_LANE = -1;

export const readProposalRef = (decoder: Decoder) => ({
  height: decoder.readInt64(),
  hash: decoder.readHash(),
});

export const readOrderCertificate = (decoder: Decoder) => ({
  checkpoint: decoder.readWithEncoding(() => ({
    epoch: decoder.readInt64(),
    height: decoder.readInt64(),
    timestampMs: decoder.readInt64(),
    logSize: decoder.readInt64(),
    logRoot: decoder.readHash(),
    executedHeight: decoder.readInt64(),
    stateDigest: decoder.readHash(),
    nextEpoch: decoder.readOptional(readNextEpoch),
  })),
  headerDigest: decoder.readHash(),
  vote: decoder.readWithEncoding(() => ({
    epoch: decoder.readInt64(),
    lane: decoder.readInt32(),
    round: decoder.readInt64(),
    candidate: decoder.readInt32(),
    proposal: readProposalRef(decoder),
    committed: decoder.readOptional(readProposalRef),
  })),
  signers: decoder.readBytes(),
  signature: decoder.readFixed(96),
});

export const readSavedCheckpoint = (decoder: Decoder) => ({
  order: readOrderCertificate(decoder),
  replies: decoder.readList(() => ({ id: decoder.readInt32(), signature: decoder.readFixed(64) })),
});

const createMessage = (domain: string, context: Buffer, content: Buffer) =>
  Buffer.concat([encodeTag(domain), context, content]);

export function verifyOrder(order: ReturnType<typeof readOrderCertificate>, epoch: Epoch): void {
  const { checkpoint, vote, signers } = order;
  check(checkpoint.epoch === epoch.number, `a checkpoint is not of epoch ${epoch.number}`);
  check(vote.epoch === epoch.number && vote.lane === TOP_LAYER_LANE, "a vote is of another engine");
  const digest = hashInDomain("checkpoint", checkpoint.encoding);
  const proposalHash = hashInDomain("proposal", order.headerDigest, digest);
  check(vote.committed?.hash.equals(proposalHash) === true, "a vote is for another checkpoint");

  const bitmap = signers.reduceRight((bits, byte) => (bits << 8n) | BigInt(byte), 0n);
  check(signers.at(-1) !== 0 && bitmap >> BigInt(epoch.members.size) === 0n, "bad signer bitmap");
  const keys = [...epoch.members.values()]
    .filter((_, position) => (bitmap >> BigInt(position)) & 1n)
    .map((member) => bls12_381.G2.Point.fromBytes(member.voteKey));
  check(3 * keys.length >= 2 * epoch.members.size, "a certificate has too few signers");
  const bls = bls12_381.shortSignatures;
  const isSigned = bls.verify(
    bls12_381.G1.Point.fromBytes(order.signature),
    bls.hash(createMessage("vote", getVoteContext(epoch), vote.encoding), CIPHERSUITE),
    bls.aggregatePublicKeys(keys),
  );
  check(isSigned, "a certificate's signature is wrong");
}

export function verifySaved(saved: ReturnType<typeof readSavedCheckpoint>, epoch: Epoch): void {
  const { order, replies } = saved;
  verifyOrder(order, epoch);
  check(replies[0] !== undefined, "there are no replies");
  check(new Set(replies.map(({ id }) => id)).size === replies.length, "a member replies twice");
  const committee = findCommittee(epoch, replies[0].id);
  check(3 * replies.length > committee.size, "there are too few replies");
  const digest = hashInDomain("checkpoint", order.checkpoint.encoding);
  const domain = epoch.protocolVersion >= FIRST_VERSION_WITH_LOCK_REPLIES ? "lock_reply" : "reply";
  const message = createMessage(domain, epoch.clusterId, digest);
  for (const { id, signature } of replies) {
    const member = committee.get(id);
    check(member !== undefined, `member ${id} is in another committee`);
    const isSigned = ed25519.verify(signature, message, member.replyKey, { zip215: false });
    check(isSigned, `the reply of member ${id} is wrongly signed`);
  }
}
