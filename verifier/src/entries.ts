// Entries proofs of docs/reference/formats.md: from any set of instructions to a checkpoint's log root.

import { check, computeSha256, Decoder } from "./encoding.js";
import { createEntry, INSTRUCTION_LEAF, type LogEntry, RUN_LEAF, readRun } from "./proof.js";
import { INNER_NODE, NODE_TAGS, readTree } from "./state.js";

/** Returns the hash of the run's leaf, and adds its instructions to `entries`. */
function readRunLeaf(decoder: Decoder, entries: Map<bigint, LogEntry>): Buffer {
  const run = readRun(decoder);
  function readBundleNode(position: number, leafCount: number): Buffer {
    const tag = decoder.readByte();
    if (tag === NODE_TAGS.pruned) {
      return decoder.readHash();
    }
    if (tag === NODE_TAGS.branch && leafCount > 1) {
      const leftCount = 2 ** (31 - Math.clz32(leafCount - 1));
      const left = readBundleNode(position, leftCount);
      return computeSha256(
        INNER_NODE,
        left,
        readBundleNode(position + leftCount, leafCount - leftCount),
      );
    }
    check(tag === NODE_TAGS.leaf && leafCount === 1, "the tree is of a bundle of another size");
    const entry = createEntry(run, BigInt(position), decoder.readBytes());
    entries.set(entry.index, entry);
    return computeSha256(INSTRUCTION_LEAF, entry.instruction);
  }
  const bundleRoot = readBundleNode(0, Number(run.instructionCount));
  check(bundleRoot.equals(run.bundleRoot), "an instruction is not in its bundle");
  return computeSha256(RUN_LEAF, run.encoding);
}

/** Returns the instructions by log index, or throws if the proof does not lead to `logRoot`. */
export function verifyEntries(proof: string, logRoot: Buffer): Map<bigint, LogEntry> {
  const entries = new Map<bigint, LogEntry>();
  if (proof !== "") {
    const root = Decoder.decodeHex(proof, (decoder) =>
      readTree(decoder, () => readRunLeaf(decoder, entries)),
    );
    check(root.equals(logRoot), "the instructions are not in the log");
  }
  return entries;
}
