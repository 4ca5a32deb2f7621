// The state proofs of docs/reference/formats.md, from protocol version 6.

import { check, computeSha256, Decoder } from "./encoding.js";

export const TABLES_TAG = 3;

const [PRUNED_TAG, BRANCH_TAG, LEAF_TAG] = [0, 1, 2];
const [ROW_LEAF, ROW_BRANCH, ROW_TABLES] = [Buffer.of(18), Buffer.of(19), Buffer.of(20)];
const DIGITS_PER_BYTE = 4;
const OWNERS_FLAG = 0x80;

interface Subtree {
  hash: Buffer;
  findValue(key: Buffer): Buffer | undefined;
}

const getDigit = (key: Buffer, index: number) =>
  (key.readUInt8(index >> 2) >> (6 - 2 * (index & 3))) & 3;

export function readTreeProof(decoder: Decoder) {
  decoder.readByte();
  const tables = decoder.readList(() => {
    const header = decoder.readFixed(2);
    return { header, tree: readSubtree(decoder, header.readUInt8(1), 0) };
  });
  const parts = tables.flatMap(({ header, tree }) => [header, tree.hash]);
  return {
    root: tables.length === 0 ? Buffer.alloc(32) : computeSha256(ROW_TABLES, Buffer.concat(parts)),
    findValue: (tableId: number, key: Buffer) =>
      tables
        .find(({ header }) => header.equals(Buffer.of(tableId, key.length)))
        ?.tree.findValue(key),
  };
}

function readSubtree(decoder: Decoder, keyBytes: number, minDepth: number): Subtree {
  const tag = decoder.readByte();
  if (tag === PRUNED_TAG) {
    return {
      hash: decoder.readHash(),
      findValue(key) {
        throw new Error(`the state proof omits the key ${key.toString("hex")}`);
      },
    };
  }
  if (tag === LEAF_TAG) {
    const leaf = decoder.readBytes();
    return { hash: computeSha256(ROW_LEAF, leaf), findValue: (key) => findRow(leaf, key) };
  }
  check(tag === BRANCH_TAG, `a node of a proof has the unknown tag ${tag}`);
  const depth = decoder.readByte();
  check(
    depth >= minDepth && depth < keyBytes * DIGITS_PER_BYTE,
    `a branch of a proof has the depth ${depth}, expected at least ${minDepth} and within its keys`,
  );
  const prefix = decoder.readFixed(Math.ceil(depth / DIGITS_PER_BYTE));
  const mask = decoder.readByte();
  const children = [0, 1, 2, 3].map((digit) =>
    mask & (1 << digit) ? readSubtree(decoder, keyBytes, depth + 1) : undefined,
  );
  const hashes = children.flatMap((child) => (child ? [child.hash] : []));
  return {
    hash: computeSha256(ROW_BRANCH, Buffer.of(depth), prefix, Buffer.of(mask), ...hashes),
    findValue: (key) =>
      [...Array(depth).keys()].every((index) => getDigit(key, index) === getDigit(prefix, index))
        ? children[getDigit(key, depth)]?.findValue(key)
        : undefined,
  };
}

function findRow(leaf: Buffer, key: Buffer) {
  const rows = Decoder.decodeBytes(leaf, (decoder) => {
    const readInt16 = () => decoder.readFixed(2).readInt16BE();
    const rowCount = readInt16();
    const width = readInt16();
    const prefixField = decoder.readByte();
    const prefix = decoder.readFixed(prefixField & ~OWNERS_FLAG);
    return Array.from({ length: rowCount }, () => ({
      key: Buffer.concat([prefix, decoder.readFixed(key.length - prefix.length)]),
      owner: prefixField & OWNERS_FLAG ? readInt16() : -1,
      value: decoder.readFixed(width < 0 ? readInt16() : width),
    }));
  });
  return rows.find((row) => row.key.equals(key))?.value;
}
