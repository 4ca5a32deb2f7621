// Merkle proofs of docs/reference/formats.md: from an instruction to a checkpoint's log root.

import { check, computeSha256, type Decoder } from "./encoding.js";
import { INNER_NODE } from "./state.js";

export const INSTRUCTION_LEAF = Buffer.of(0);
export const RUN_LEAF = Buffer.of(2);

type Path = ReturnType<typeof readPath>;

export interface LogEntry {
  /** `member:stream:sequence` */
  id: string;
  index: bigint;
  instruction: Buffer;
}

export const readPath = (decoder: Decoder) => ({
  index: decoder.readInt64(),
  leafCount: decoder.readInt64(),
  siblings: decoder.readList(decoder.readHash),
});

/** The top bit selects the layout of protocol version 4, whose second word is the term. The next bit adds the id of a jar. */
function readBundlePrefix(decoder: Decoder) {
  const firstWord = decoder.readInt32();
  const secondWord = decoder.readInt32();
  if (firstWord >>> 30 === 3) decoder.readInt64();
  return firstWord < 0
    ? { member: (firstWord >>> 16) & 0x3fff, stream: firstWord & 0xffff }
    : { member: firstWord, stream: secondWord };
}

export const readRun = (decoder: Decoder) =>
  decoder.readWithEncoding(() => ({
    ...readBundlePrefix(decoder),
    firstSequence: decoder.readInt64(),
    writerId: decoder.readInt64(),
    instructionCount: BigInt(decoder.readInt32()),
    bundleRoot: decoder.readHash(),
    skippedCount: BigInt(decoder.readInt32()),
    firstIndex: decoder.readInt64(),
  }));

/** `position` counts the instructions of the run's bundle from 0. */
export function createEntry(
  run: ReturnType<typeof readRun>,
  position: bigint,
  instruction: Buffer,
): LogEntry {
  check(position >= run.skippedCount, "the instruction was skipped as a duplicate");
  return {
    id: `${run.member}:${run.stream}:${run.firstSequence + position}`,
    index: run.firstIndex + position - run.skippedCount,
    instruction,
  };
}

export const readInstructionProof = (decoder: Decoder) => ({
  instruction: decoder.readBytes(),
  path: readPath(decoder),
  run: readRun(decoder),
  runPath: readPath(decoder),
  blockPath: readPath(decoder),
});

export function foldPath(path: Path, leaf: Buffer): Buffer {
  check(path.index >= 0n && path.index < path.leafCount, "a path's index is outside its tree");
  const siblings = [...path.siblings];
  let hash = leaf;
  for (let node = path.index, last = path.leafCount - 1n; last > 0n; node /= 2n, last /= 2n) {
    const isRightChild = node % 2n === 1n;
    if (isRightChild || node < last) {
      const sibling = siblings.shift();
      check(sibling !== undefined, "a path has too few siblings");
      hash = computeSha256(INNER_NODE, ...(isRightChild ? [sibling, hash] : [hash, sibling]));
    }
  }
  check(siblings.length === 0, "a path has too many siblings");
  return hash;
}

/** Returns the root above consecutive `leaves`, from the paths of the first and the last. */
export function foldRange(first: Path, last: Path, leaves: Buffer[]): Buffer {
  check(
    first.index >= 0n &&
      last.index < first.leafCount &&
      last.leafCount === first.leafCount &&
      last.index - first.index + 1n === BigInt(leaves.length),
    "the paths are of another range",
  );
  function foldNode(start: bigint, leafCount: bigint, depth: number): Buffer {
    if (leafCount > 1n && start <= last.index && start + leafCount > first.index) {
      const leftCount = 1n << BigInt((leafCount - 1n).toString(2).length - 1);
      const left = foldNode(start, leftCount, depth + 1);
      return computeSha256(
        INNER_NODE,
        left,
        foldNode(start + leftCount, leafCount - leftCount, depth + 1),
      );
    }
    const hash =
      leaves[Number(start - first.index)] ??
      (start < first.index ? first : last).siblings.at(-depth);
    check(hash !== undefined, "a path has too few siblings");
    return hash;
  }
  return foldNode(0n, first.leafCount, 0);
}

/** Returns the root that the log had when the block of a verified `proof` was its last. */
export function computeRootAfterBlock(proof: ReturnType<typeof readInstructionProof>): Buffer {
  const { index, leafCount } = proof.blockPath;
  const siblings = [...proof.blockPath.siblings];
  let hash = foldPath(proof.runPath, computeSha256(RUN_LEAF, proof.run.encoding));
  for (let node = index, last = leafCount - 1n; last > 0n; node /= 2n, last /= 2n) {
    const isRightChild = node % 2n === 1n;
    const sibling = isRightChild || node < last ? siblings.shift() : undefined;
    if (isRightChild && sibling !== undefined) {
      hash = computeSha256(INNER_NODE, sibling, hash);
    }
  }
  return hash;
}

/** Returns what the proof shows, or throws if it does not lead to `logRoot`. */
export function verifyInstruction(proof: ReturnType<typeof readInstructionProof>, logRoot: Buffer) {
  const { instruction, path, run } = proof;
  check(path.leafCount === run.instructionCount, "the path is of a bundle of another size");
  const bundleRoot = foldPath(path, computeSha256(INSTRUCTION_LEAF, instruction));
  check(bundleRoot.equals(run.bundleRoot), "the instruction is not in the bundle");
  const blockRoot = foldPath(proof.runPath, computeSha256(RUN_LEAF, run.encoding));
  check(foldPath(proof.blockPath, blockRoot).equals(logRoot), "the bundle is not in the log");
  return createEntry(run, path.index, instruction);
}
