// The section "Events" of docs/reference/formats.md: from a member's events to an application digest.

import { check, computeSha256, Decoder, encodeInt32 } from "./encoding.js";
import { foldRange, readPath } from "./proof.js";
import { INNER_NODE, readStateProof, type StateProof } from "./state.js";

const MAX_INDEX = 2n ** 63n - 1n;
const BATCH_LEAF = Buffer.of(17);
const FEEDS_TABLE = 241;

/** Those of the built-in ledger. */
export const EVENT_TYPES = { executed: 0, reservationExpired: 1, transferRejected: 2 };

export interface Cursor {
  firstIndex: bigint;
  batch: bigint;
  offset: number;
  /** Of the log that was read up to here. "current" follows no earlier read. */
  term: bigint | "current";
}

export function parseCursor(text: string): Cursor {
  const [, index, batch = "0", offset = "0", term = "0"] =
    /^(\d{1,18})(?::(\d{1,18}):(\d{1,9}))?(?:@(\d{1,10}|current))?$/.exec(text) ?? [];
  check(
    index !== undefined,
    `cursor is "${text}", expected a log index or index:batch:offset, optionally followed by @term or @current`,
  );
  return {
    firstIndex: BigInt(index),
    batch: BigInt(batch),
    offset: Number(offset),
    term: term === "current" ? term : BigInt(term),
  };
}

export const formatCursor = ({ firstIndex, batch, offset, term }: Cursor) =>
  `${firstIndex}:${batch}:${offset}${term === 0n ? "" : `@${term}`}`;

const readBatch = (decoder: Decoder) =>
  decoder.readWithEncoding(() => ({
    member: decoder.readInt32(),
    timestampMs: decoder.readInt64(),
    previousEndIndex: decoder.readInt64(),
    endIndex: decoder.readInt64(),
    events: decoder.readBytes(),
  }));

const readFeedProof = (decoder: Decoder) => ({
  state: readStateProof(decoder),
  batches: decoder.readList(readBatch),
  range: decoder.readOptional(() => ({ first: readPath(decoder), last: readPath(decoder) })),
});

function readHead(state: StateProof, member: number) {
  const value = state.findValue(FEEDS_TABLE, Buffer.concat([encodeInt32(member), Buffer.of(0)]));
  return value === undefined
    ? { batchCount: 0n, peaks: [], endIndex: 0n }
    : Decoder.decodeBytes(value, (decoder) => ({
        batchCount: decoder.readInt64(),
        peaks: decoder.readList(decoder.readHash),
        endIndex: decoder.readInt64(),
      }));
}

const decodeEvents = (batch: ReturnType<typeof readBatch>) =>
  Decoder.decodeBytes(batch.events, (decoder) => {
    const events = [];
    for (let lastIndex = 0n; decoder.hasRemaining();) {
      const step = decoder.readVarint();
      const hasInstruction = step > 0n;
      lastIndex += hasInstruction ? step - 1n : 0n;
      events.push({
        hasInstruction,
        position: hasInstruction ? lastIndex : batch.endIndex - 1n,
        timestampMs: batch.timestampMs,
        type: decoder.readByte(),
        payload: decoder.readFixed(Number(decoder.readVarint())),
      });
    }
    return events;
  });

/**
 * Returns the first events that `cursor` selects, with none missing, or throws. Every event before
 * the cursor has a position below `priorEndIndex`, which is MAX_INDEX if the feed is too short.
 */
export function verifyEvents(
  proof: string,
  member: number,
  cursor: Cursor,
  applicationDigest: Buffer,
) {
  const { state, batches, range } = Decoder.decodeHex(proof, readFeedProof);
  check(state.root.equals(applicationDigest), "the feed is not in the state");
  const head = readHead(state, member);
  const [first] = batches;
  if (range === undefined || first === undefined) {
    const isAtEnd = cursor.batch >= head.batchCount || cursor.firstIndex >= head.endIndex;
    check(
      isAtEnd && range === undefined && first === undefined,
      "the page omits the feed's events",
    );
    const nextCursor =
      cursor.batch >= head.batchCount ? cursor : { ...cursor, batch: head.batchCount, offset: 0 };
    const isInFeed = cursor.batch + (cursor.offset > 0 ? 1n : 0n) <= head.batchCount;
    return {
      events: [],
      nextCursor,
      isLast: true,
      priorEndIndex: isInFeed ? head.endIndex : MAX_INDEX,
    };
  }

  const firstBatch = range.first.index;
  check(
    firstBatch === cursor.batch ||
      (firstBatch > cursor.batch && first.previousEndIndex <= cursor.firstIndex),
    `the page omits events before batch ${firstBatch}`,
  );
  const leaves = batches.map((batch) => computeSha256(BATCH_LEAF, batch.encoding));
  const root = foldRange(range.first, range.last, leaves);
  check(
    range.first.leafCount === head.batchCount &&
      root.equals(head.peaks.reduceRight((right, left) => computeSha256(INNER_NODE, left, right))),
    `the events are not those of member ${member}`,
  );
  const events = batches
    .flatMap((batch, number) =>
      decodeEvents(batch).map((event, offset) => ({
        ...event,
        cursor: { ...cursor, batch: firstBatch + BigInt(number), offset },
      })),
    )
    .filter((event) => event.position >= cursor.firstIndex)
    .filter((event) => event.cursor.batch > cursor.batch || event.cursor.offset >= cursor.offset);
  const nextBatch = firstBatch + BigInt(batches.length);
  return {
    events,
    nextCursor: { ...cursor, batch: nextBatch, offset: 0 },
    isLast: nextBatch === head.batchCount,
    priorEndIndex:
      cursor.offset > 0 && firstBatch === cursor.batch ? first.endIndex : first.previousEndIndex,
  };
}
