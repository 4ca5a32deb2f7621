// State summaries and state proofs of docs/reference/formats.md.

import { check, computeSha256, type Decoder } from "./encoding.js";
import { readTreeProof, TABLES_TAG } from "./tree.js";

export const INNER_NODE = Buffer.of(1);
export const NODE_TAGS = { pruned: 0, branch: 1, leaf: 2 };

/** The offset of the stem in a page of rows. */
const STEM_OFFSET = 34;
const WIDTH_OFFSET = 32;

const ROW_PAGE_LEAF = Buffer.of(16);

/** Each branch of the state's trie tests a later bit of a stem. The other trees are lower. */
const MAX_DEPTH = 520;

/** Returns the root of a tree in pre-order. `readLeaf` returns the hash of the leaf that it reads. */
export function readTree(
  decoder: Decoder,
  readLeaf: () => Buffer,
  onPruned = () => {},
  depth = 0,
): Buffer {
  check(depth <= MAX_DEPTH, `a proof is deeper than ${MAX_DEPTH} levels`);
  const tag = decoder.readByte();
  if (tag === NODE_TAGS.pruned) {
    onPruned();
    return decoder.readHash();
  }
  if (tag === NODE_TAGS.branch) {
    const readChild = () => readTree(decoder, readLeaf, onPruned, depth + 1);
    return computeSha256(INNER_NODE, readChild(), readChild());
  }
  check(tag === NODE_TAGS.leaf, `a node of a proof has the unknown tag ${tag}`);
  return readLeaf();
}

export interface StateProof {
  root: Buffer;
  /** Returns a row's value, or undefined if there is none. Throws if the proof shows neither. */
  findValue(tableId: number, key: Buffer): Buffer | undefined;
}

export function readStateProof(decoder: Decoder): StateProof {
  return decoder.peekByte() === TABLES_TAG ? readTreeProof(decoder) : readPageProof(decoder);
}

/** Reads a proof of protocol versions 4 and 5. */
function readPageProof(decoder: Decoder): StateProof {
  /** In key order, with undefined for each omitted subtree. */
  const pages: (Buffer | undefined)[] = [];
  const readPage = () => {
    const page = decoder.readBytes();
    pages.push(page);
    return computeSha256(ROW_PAGE_LEAF, page);
  };
  return {
    root: readTree(decoder, readPage, () => pages.push(undefined)),
    findValue(tableId, key) {
      const stem = Buffer.concat([Buffer.of(tableId, key.length), key.subarray(0, -1)]);
      const page = findPage(pages, stem);
      return page && findSlot(page, STEM_OFFSET + stem.length, key.readUInt8(key.length - 1));
    },
  };
}

function findPage(pages: (Buffer | undefined)[], stem: Buffer) {
  const compareStem = (page: Buffer) =>
    page.subarray(STEM_OFFSET, STEM_OFFSET + stem.length).compare(stem);
  const match = pages.find((page) => page !== undefined && compareStem(page) === 0);
  const nextIndex = pages.findLastIndex((page) => page !== undefined && compareStem(page) < 0) + 1;
  check(
    match !== undefined || nextIndex === pages.length || pages[nextIndex] !== undefined,
    `the state proof omits the page with the stem ${stem.toString("hex")}`,
  );
  return match;
}

function findSlot(page: Buffer, valuesOffset: number, slot: number) {
  const slots = [...Array(256).keys()].filter(
    (used) => page.readUInt8(used >> 3) & (1 << (used & 7)),
  );
  const width = page.readInt16BE(WIDTH_OFFSET);
  const findEnd = (rowCount: number) =>
    valuesOffset +
    (width >= 0 || rowCount === 0
      ? rowCount * width
      : page.readInt32BE(page.length - 4 * (slots.length - rowCount + 1)));
  const row = slots.indexOf(slot);
  return row < 0 ? undefined : page.subarray(findEnd(row), findEnd(row + 1));
}
