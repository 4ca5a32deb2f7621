// The terms of docs/reference/formats.md, which tell a resumed log from the one that its plan discarded.

import type { readOrderCertificate } from "./certificate.js";
import { bindsRecords, type Epoch, FIRST_VERSION_WITH_PLAN_TERMS } from "./cluster.js";
import { check } from "./encoding.js";

type Order = ReturnType<typeof readOrderCertificate>;

const ROUND_BITS = 30n;
const CANDIDATE_BITS = 32n;

const getTerm = (round: bigint) => round >> ROUND_BITS;

const packView = ({ round, candidate }: { round: bigint; candidate: number }) =>
  (round << CANDIDATE_BITS) + BigInt(candidate);

/** Returns the term of the epoch after `boundary`, or of epoch 0, and the view in its seed. */
function readNextTerm(boundary: Order | undefined) {
  const seed = boundary?.checkpoint.nextEpoch?.seed;
  if (seed?.toString("latin1", 0, 6) !== "resume") {
    return { term: 0n, round: 0n, candidate: 0 };
  }
  const term = BigInt(seed.readUInt32BE(16));
  return { term, round: seed.readBigInt64BE(8), candidate: seed.readUInt16BE(6) };
}

function isOfLog({ checkpoint, vote }: Order, boundaries: Order[]): boolean {
  const { term } = readNextTerm(boundaries[Number(checkpoint.epoch) - 1]);
  const end = boundaries[Number(checkpoint.epoch)];
  if (checkpoint.nextEpoch !== undefined) {
    return end?.checkpoint.encoding.equals(checkpoint.encoding) === true;
  }
  const next = readNextTerm(end);
  const isKept =
    end === undefined ||
    next.term === term ||
    packView(vote) < packView(next) ||
    (packView(vote) === packView(next) && checkpoint.height < end.checkpoint.height);
  return getTerm(vote.round) === term && isKept;
}

const isOneChain = (chain: Order[]) =>
  chain.every(
    (end, epoch) => getTerm(readNextTerm(end).round) === readNextTerm(chain[epoch - 1]).term,
  );

/** Returns whether verified certificates are all of one log. */
export function areOfOneLog(orders: Order[], boundaries: Order[]): boolean {
  const isOneTerm = new Set(orders.map(({ vote }) => getTerm(vote.round))).size === 1;
  return isOneTerm || areOfChain(orders, boundaries);
}

/** From version 5 on, no boundary before `lastEpoch` may be of another log than `order`. */
export function checkBoundaries(order: Order, boundaries: Order[], lastEpoch: Epoch): void {
  check(
    !bindsRecords(lastEpoch) || areOfChain([order], boundaries),
    "a recovery plan has discarded an epoch boundary or a certificate",
  );
}

function areOfChain(orders: Order[], boundaries: Order[]): boolean {
  // A certificate may itself end the last epoch.
  const chain = boundaries.concat(
    orders.find(
      ({ checkpoint }) => checkpoint.nextEpoch && checkpoint.epoch === BigInt(boundaries.length),
    ) ?? [],
  );
  return isOneChain(chain) && orders.every((order) => isOfLog(order, chain));
}

/** A plan of release 0.2.0 started no term, so the term of such a certificate tells no log. */
export const mayPrecedeTermlessPlan = (order: Order, epoch: Epoch) =>
  getTerm(order.vote.round) === 0n && epoch.protocolVersion < FIRST_VERSION_WITH_PLAN_TERMS;

/** Returns the term of the epoch that follows `boundaries`. */
export const getLatestTerm = (boundaries: Order[]) => readNextTerm(boundaries.at(-1)).term;

/** Returns how much of the log of the ended `term` the log of `boundaries` is proven to have kept. */
export function findKeptLogSize(term: bigint, boundaries: Order[]): bigint {
  const end = boundaries.find(
    (boundary, epoch) =>
      readNextTerm(boundaries[epoch - 1]).term === term && readNextTerm(boundary).term !== term,
  );
  return end !== undefined && isOneChain(boundaries) ? end.checkpoint.logSize : 0n;
}
