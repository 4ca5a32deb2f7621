// The section "Applications" of docs/reference/formats.md: which one executed an index, and its outcome names.

import { check, Decoder, encodeExtension, encodeList, encodeString, parseHex } from "./encoding.js";
import { readStateProof } from "./state.js";

const SCHEMA_TABLE = 240;
const OUTCOME_KIND = 0;

export interface Application {
  settings: Record<string, string>;
  jar_sha256?: string;
}

export const encodeApplication = ({ settings, jar_sha256: jar }: Application) =>
  Buffer.concat([
    encodeExtension(jar ? Buffer.concat([Buffer.of(1), parseHex(jar), Buffer.of(0)]) : undefined),
    encodeList(
      Object.entries(settings)
        .sort(([first], [second]) => (first < second ? -1 : 1))
        .map((setting) => Buffer.concat(setting.map(encodeString))),
    ),
  ]);

export const readApplication = (decoder: Decoder) => ({
  ...decoder.readExtension(() => ({
    jar: decoder.readOptional(decoder.readHash),
    isRetroactive: decoder.readByte() === 1,
  })),
  settings: decoder.readList(() => [decoder.readBytes(), decoder.readBytes()]),
});

interface Boundary {
  height: bigint;
  logSize: bigint;
  executedHeight: bigint;
  application: ReturnType<typeof readApplication> | undefined;
}

/** Returns whether the built-in ledger has certainly executed `index`. */
export function isLedgerIndex(
  first: Application | undefined,
  boundaries: Boundary[],
  index: bigint,
): boolean {
  const earlier = boundaries.filter(({ logSize, application }) => logSize <= index && application);
  const later = boundaries.filter(({ logSize }) => logSize > index);
  const jar = earlier.length > 0 ? earlier.at(-1)?.application?.jar : first?.jar_sha256;
  const isReplaced = later.some(
    ({ executedHeight, application }) =>
      application?.isRetroactive && application.jar && executedHeight < (later[0]?.height ?? 0n),
  );
  return !jar && !isReplaced;
}

/** Returns whether the certified state at `stateHeight` is that of the built-in ledger. */
export function isLedgerState(
  first: Application | undefined,
  boundaries: Boundary[],
  stateHeight: bigint,
): boolean {
  const last = boundaries.findLast(
    ({ height, application }) => height <= stateHeight && application,
  );
  return !(last ? last.application?.jar : first?.jar_sha256);
}

/** Returns the first index from `index` on that is not the ledger's, or undefined. */
export function findFirstJarIndex(
  first: Application | undefined,
  boundaries: Boundary[],
  index: bigint,
): bigint | undefined {
  const startIndexes = boundaries
    .filter(({ application }) => application?.jar)
    .map(({ application, executedHeight, logSize }) =>
      application?.isRetroactive
        ? (boundaries.findLast(({ height }) => height <= executedHeight)?.logSize ?? 0n)
        : logSize,
    );
  return [index, ...startIndexes]
    .sort((left, right) => Number(left - right))
    .find((candidate) => candidate >= index && !isLedgerIndex(first, boundaries, candidate));
}

/** Returns the names of the outcome codes in the state with `applicationDigest`, or throws. */
export function verifyOutcomeNames(schemaProof: string, applicationDigest: Buffer) {
  const proof = Decoder.decodeHex(schemaProof, readStateProof);
  check(proof.root.equals(applicationDigest), "the schema is not in the state");
  const names: Record<number, string> = {
    253: "state_full",
    254: "wrong_application",
    255: "application_error",
  };
  for (let code = 0; code < 256; code++) {
    const value = proof.findValue(SCHEMA_TABLE, Buffer.of(OUTCOME_KIND, code));
    if (value !== undefined) {
      // A value's first byte says whether the outcome is a rejection.
      names[code] = value.toString("ascii", 1);
    }
  }
  return names;
}
