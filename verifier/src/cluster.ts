// The genesis, governance and committees of docs/reference/formats.md.

import { type Application, encodeApplication, readApplication } from "./application.js";
import {
  check,
  computeSha256,
  type Decoder,
  encodeBytes,
  encodeExtension,
  encodeInt32,
  encodeInt64,
  encodeList,
  encodeString,
  hashInDomain,
  parseHex,
} from "./encoding.js";

export const FIRST_VERSION_WITH_PLAN_TERMS = 3;
const FIRST_VERSION_WITH_LEARNERS = 4;
const FIRST_VERSION_WITH_BOUND_RECORDS = 5;
const FIRST_VERSION_WITH_ENCRYPTED_RECORDS = 6;
const MIN_COMMITTEE_SIZE = 4;
const CHANGE_KINDS = { record: 1, promotion: 2, memberRecords: 3, carried: 4 };
const MAX_MEMBERS = 1000;

const INT32_PARAMETERS = [
  "round_trip_ms",
  "lane_interval_ms",
  "block_interval_ms",
  "lane_timeout_ms",
  "block_timeout_ms",
  "resend_timeout_ms",
  "bundle_linger_ms",
  "lane_window_bytes",
] as const;

export interface Genesis {
  name: string;
  seed: string;
  committee_count: bigint;
  protocol_version?: bigint;
  application?: Application;
  parameters: Record<(typeof INT32_PARAMETERS)[number] | "epoch_duration_ms", bigint> & {
    leader_region: string;
    retention_s?: bigint;
  };
  members: {
    name: string;
    region: string;
    peer_address: string;
    client_address: string;
    vote_key: string;
    possession_proof: string;
    reply_key: string;
    tls_certificate: string;
    client_keys: string[];
    account_count: bigint;
    opening_balance: bigint;
    encryption_key?: string;
    governance_key?: { public_key: string; possession_proof: string };
  }[];
}

type NextEpoch = ReturnType<typeof readNextEpoch>;

interface Member {
  region: string;
  voteKey: Buffer;
  replyKey: Buffer;
}

export interface Epoch {
  clusterId: Buffer;
  /** The hash chain of the proposals that have led to version 5, if votes will sign it. */
  recordChainDigest: Buffer | undefined;
  number: bigint;
  seed: Buffer;
  committeeCount: number;
  /** That of the genesis. */
  firstProtocolVersion: number;
  protocolVersion: number;
  /** The voters, in ascending order of id. */
  members: Map<number, Member>;
  /** The members that count toward no quorum until a boundary promotes them. */
  learners: Map<number, Member>;
  /** By member: the one of its two sites that does not vote. */
  standbys: Map<number, { site: Member; isPrimary: boolean }>;
}

function encodeAddress(address: string): Buffer {
  const colon = address.lastIndexOf(":");
  const port = Number(address.slice(colon + 1));
  return Buffer.concat([encodeString(address.slice(0, colon)), encodeInt32(port)]);
}

const encodeMember = (member: Genesis["members"][number]) =>
  Buffer.concat([
    encodeExtension(
      member.governance_key &&
        parseHex(member.governance_key.public_key + member.governance_key.possession_proof),
    ),
    encodeString(member.name),
    encodeExtension(member.encryption_key ? parseHex(member.encryption_key) : undefined),
    encodeString(member.region),
    encodeAddress(member.peer_address),
    encodeAddress(member.client_address),
    parseHex(member.vote_key + member.possession_proof + member.reply_key),
    encodeBytes(parseHex(member.tls_certificate)),
    encodeList(member.client_keys.map(parseHex)),
    encodeInt32(member.account_count),
    encodeInt64(member.opening_balance),
  ]);

export function createFirstEpoch(genesis: Genesis): Epoch {
  const seed = parseHex(genesis.seed);
  const version = genesis.protocol_version ?? 1n;
  const retentionS = genesis.parameters.retention_s ?? undefined;
  const clusterId = hashInDomain(
    "genesis",
    encodeExtension(version === 1n ? undefined : encodeInt32(version)),
    encodeString(genesis.name),
    seed,
    encodeInt32(genesis.committee_count),
    encodeExtension(genesis.application && encodeApplication(genesis.application)),
    ...INT32_PARAMETERS.map((name) => encodeInt32(genesis.parameters[name])),
    encodeInt64(genesis.parameters.epoch_duration_ms),
    encodeExtension(retentionS === undefined ? undefined : encodeInt64(retentionS)),
    encodeString(genesis.parameters.leader_region),
    encodeList(genesis.members.map(encodeMember)),
  );
  const members = genesis.members.map((member) => ({
    region: member.region,
    voteKey: parseHex(member.vote_key),
    replyKey: parseHex(member.reply_key),
  }));
  return {
    clusterId,
    recordChainDigest: version < FIRST_VERSION_WITH_PLAN_TERMS ? clusterId : undefined,
    number: 0n,
    seed,
    committeeCount: Number(genesis.committee_count),
    firstProtocolVersion: Number(version),
    protocolVersion: Number(version),
    members: new Map(members.entries()),
    learners: new Map(),
    standbys: new Map(),
  };
}

const readAddress = (decoder: Decoder) => [decoder.readBytes(), decoder.readInt32()];

const readMember = (decoder: Decoder) => ({
  governanceKey: decoder.readExtension(() => decoder.readFixed(192 + 96)),
  name: decoder.readBytes().toString(),
  encryptionKey: decoder.readExtension(() => decoder.readFixed(32)),
  region: decoder.readBytes().toString(),
  addresses: [readAddress(decoder), readAddress(decoder)],
  voteKey: decoder.readFixed(192),
  possessionProof: decoder.readFixed(96),
  replyKey: decoder.readFixed(32),
  tlsCertificate: decoder.readBytes(),
  clientKeys: decoder.readList(() => decoder.readFixed(32)),
  accountCount: decoder.readInt32(),
  openingBalance: decoder.readInt64(),
});

const readObserverChange = (decoder: Decoder) => ({
  id: decoder.readInt32(),
  description: decoder.readOptional(readMember),
});

function readMemberRecord(decoder: Decoder) {
  const [member, logTimeMs] = [decoder.readInt32(), decoder.readInt64()];
  const switchNonce = decoder.readOptional(() => decoder.readFixed(16));
  return {
    member,
    logTimeMs,
    switchNonce,
    observerChange: switchNonce === undefined ? readObserverChange(decoder) : undefined,
    keyIndex: decoder.readByte(),
    signature: decoder.readFixed(64),
  };
}

const readProposal = (decoder: Decoder) => ({
  protocolVersion: decoder.readExtension(decoder.readInt32),
  configurationNumber: decoder.readInt64(),
  expiresAtMs: decoder.readInt64(),
  changedObservers: decoder.readExtension(() => decoder.readList(readObserverChange)),
  changedMembers: decoder.readList(() => [decoder.readInt32(), readMember(decoder)] as const),
  removedMembers: decoder.readList(decoder.readInt32),
  committeeCount: decoder.readInt32(),
  application: decoder.readExtension(readApplication),
  parameters: [
    INT32_PARAMETERS.map(decoder.readInt32),
    decoder.readInt64(),
    decoder.readExtension(decoder.readInt64),
    decoder.readBytes(),
  ],
});

const readRecord = (decoder: Decoder) => ({
  ...decoder.readWithEncoding(() => readProposal(decoder)),
  signers: decoder.readBytes(),
  signature: decoder.readFixed(96),
});

const readPromotion = (decoder: Decoder) => ({
  member: decoder.readInt32(),
  logTimeMs: decoder.readInt64(),
  nonce: decoder.readFixed(16),
  signature: decoder.readFixed(64),
});

function readChange(decoder: Decoder, kind: number) {
  check(kind <= CHANGE_KINDS.memberRecords, `a configuration change has the unknown kind ${kind}`);
  return {
    record: kind === CHANGE_KINDS.record ? readRecord(decoder) : undefined,
    promotion: kind === CHANGE_KINDS.promotion ? readPromotion(decoder) : undefined,
    memberRecords: kind === CHANGE_KINDS.memberRecords ? decoder.readList(readMemberRecord) : [],
  };
}

export function readNextEpoch(decoder: Decoder) {
  const seed = decoder.readHash();
  // The processes that a recovery plan names matter only to replicas.
  decoder.readExtension(() => decoder.readList(() => [decoder.readInt32(), decoder.readFixed(16)]));
  const doubleSigners = decoder.readList(decoder.readInt32);
  const kind = decoder.readByte();
  const changes =
    kind === CHANGE_KINDS.carried
      ? decoder.readList(() => readChange(decoder, decoder.readByte()))
      : [readChange(decoder, kind)];
  return { seed, doubleSigners, changes, isCarried: kind === CHANGE_KINDS.carried };
}

/** Returns a copy of a boundary's checkpoint for each of its changes, with that one's application. */
export const listApplications = <T extends { nextEpoch?: NextEpoch | undefined }>(checkpoint: T) =>
  (checkpoint.nextEpoch?.changes ?? []).map(({ record }) => ({
    ...checkpoint,
    // A carried upgrade is never retroactive.
    application:
      record?.application && checkpoint.nextEpoch?.isCarried
        ? { ...record.application, isRetroactive: false }
        : record?.application,
  }));

/** The record that activates learners adds voters if the others are too few for its committees. */
function addsLearners(epoch: Epoch, record: ReturnType<typeof readRecord> | undefined): boolean {
  if (record === undefined || epoch.protocolVersion >= FIRST_VERSION_WITH_LEARNERS) {
    return true;
  }
  const remainingIds = [...epoch.members.keys()].filter(
    (id) => !record.removedMembers.includes(id),
  );
  return (
    (record.protocolVersion ?? epoch.protocolVersion) >= FIRST_VERSION_WITH_LEARNERS &&
    remainingIds.length >= MIN_COMMITTEE_SIZE * record.committeeCount
  );
}

export const bindsRecords = (epoch: Epoch) =>
  epoch.protocolVersion >= FIRST_VERSION_WITH_BOUND_RECORDS;

/** Returns what a vote of `epoch` signs in place of the cluster id. */
export function getVoteContext(epoch: Epoch): Buffer {
  const context = (bindsRecords(epoch) ? epoch.recordChainDigest : undefined) ?? epoch.clusterId;
  return epoch.firstProtocolVersion < FIRST_VERSION_WITH_ENCRYPTED_RECORDS &&
    epoch.protocolVersion >= FIRST_VERSION_WITH_ENCRYPTED_RECORDS
    ? hashInDomain("upgraded_cluster", context)
    : context;
}

/** `next` must come from a verified boundary, whose quorum has checked its change. */
export function createNextEpoch(epoch: Epoch, next: NextEpoch): Epoch {
  return { ...next.changes.reduce(applyChange, epoch), number: epoch.number + 1n, seed: next.seed };
}

function applyChange(epoch: Epoch, next: ReturnType<typeof readChange>): Epoch {
  const protocolVersion = next.record?.protocolVersion ?? epoch.protocolVersion;
  const members = new Map(epoch.members);
  const learners = new Map(epoch.learners);
  const standbys = new Map(epoch.standbys);
  const switchSites = (id: number) => {
    const [voter, standby] = [members.get(id), standbys.get(id)];
    if (voter !== undefined && standby !== undefined) {
      members.set(id, standby.site);
      standbys.set(id, { site: voter, isPrimary: !standby.isPrimary });
    }
  };

  // A record describes each site as if the primary one voted.
  const switchedIds = [...standbys].filter(([, standby]) => standby.isPrimary).map(([id]) => id);
  switchedIds.forEach(switchSites);
  for (const [id, member] of next.record?.changedMembers ?? []) {
    const isVoter = members.has(id) || !addsLearners(epoch, next.record);
    (isVoter ? members : learners).set(id, member);
  }
  for (const { id, description } of next.record?.changedObservers ?? []) {
    if (description === undefined) {
      standbys.delete(id - MAX_MEMBERS);
    } else if (id < 2 * MAX_MEMBERS) {
      standbys.set(id - MAX_MEMBERS, { site: description, isPrimary: false });
    }
  }
  for (const id of next.record?.removedMembers ?? []) {
    members.delete(id);
    learners.delete(id);
  }
  switchedIds.forEach(switchSites);

  for (const record of next.memberRecords) {
    if (record.switchNonce !== undefined) {
      switchSites(record.member);
    }
  }
  if (next.promotion !== undefined) {
    const id = next.promotion.member;
    const learner = learners.get(id);
    check(learner !== undefined, `member ${id} is promoted, but is not a learner`);
    members.set(id, learner);
    learners.delete(id);
  }
  return {
    ...epoch,
    recordChainDigest:
      epoch.recordChainDigest && next.record && !bindsRecords(epoch)
        ? hashInDomain("record_chain", epoch.recordChainDigest, next.record.encoding)
        : epoch.recordChainDigest,
    committeeCount: next.record?.committeeCount ?? epoch.committeeCount,
    protocolVersion,
    members: new Map([...members].sort(([first], [second]) => first - second)),
    learners,
    standbys,
  };
}

/** Returns the members of the committee that `memberId` is in, by id. */
export function findCommittee(epoch: Epoch, memberId: number): Map<number, Member> {
  const key = hashInDomain("shuffle", epoch.seed, encodeString("committees"));
  // Flipping the sign bit of each 64-bit word makes the order of bytes that of signed words.
  const computeRank = (id: number) =>
    computeSha256(key, encodeInt32(id)).map((byte, i) => (i % 8 === 0 ? byte ^ 0x80 : byte));
  const shuffled = [...epoch.members].sort(([first], [second]) =>
    Buffer.compare(computeRank(first), computeRank(second)),
  );
  const regions = [...new Set(shuffled.map(([, member]) => member.region))];
  const grouped = regions.flatMap((region) =>
    shuffled.filter(([, member]) => member.region === region),
  );
  const position = grouped.findIndex(([id]) => id === memberId);
  check(position >= 0, `${memberId} is not a member in epoch ${epoch.number}`);
  return new Map(grouped.filter((_, other) => (other - position) % epoch.committeeCount === 0));
}
