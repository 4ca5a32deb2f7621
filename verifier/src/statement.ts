// The built-in ledger's events of docs/reference/ledger.md, as the lines of a statement.

import { check } from "./encoding.js";
import { EVENT_TYPES } from "./events.js";
import type { FeedEvent } from "./feed.js";
import { type Instruction, type Leg, parseInstruction } from "./instruction.js";
import { OUTCOME_NAMES } from "./outcome.js";

const ISSUANCE_INDEX = 999_999_999;

/** The outcomes of the executed instructions that settle nothing. */
const OUTCOMES_BY_KIND: Partial<Record<Instruction["kind"], string>> = {
  open: "opened",
  close: "closed",
  reserve: "reserved",
  void: "voided",
};

/** Only a line whose outcome is `settled` has moved money. */
export interface StatementLine extends Partial<Leg> {
  /** Of the instruction, or for an expiry that of the log's next instruction. */
  index: bigint;
  timestampMs: bigint;
  kind: Instruction["kind"] | "expiry";
  /** With `outcome`, absent for an expiry. */
  id?: string;
  outcome?: string;
  /** Counts the legs of an instruction from 0. Absent for a plain transfer. */
  leg?: number;
  /** The account that is opened or closed. */
  account?: string;
  /** The paying and the receiving agent of a transfer that names them. */
  agents?: string[];
  /** A void or an expiry has no legs, which are those of the `reserve` lines with this id. */
  reservationId?: bigint;
}

/** Returns the lines of a verified event in the feed of `member`. Throws for the event of a jar. */
export function listStatementLines(member: number, event: FeedEvent): StatementLine[] {
  const { position: index, timestampMs, type, payload, entry } = event;
  check(event.isOfLedger, `index ${index} is of an application jar, expected the built-in ledger`);
  if (entry === undefined) {
    // The last hooks of a jar have the position of the ledger's first instruction after it.
    return type === EVENT_TYPES.reservationExpired && payload.length === 8
      ? [{ index, timestampMs, kind: "expiry", reservationId: payload.readBigInt64BE() }]
      : [];
  }
  const instruction = parseInstruction(entry.instruction);
  check(instruction !== undefined, `the instruction at index ${index} has an unknown format`);
  const { legs, ...fields } = instruction;
  if (fields.kind === "assign_agent" || fields.kind === "choose_agent_account") {
    return [];
  }
  // A single leg is how a payment names its currency.
  if (fields.kind === "linked" && legs.length === 1) {
    fields.kind = "transfer";
  }
  const outcome =
    type === EVENT_TYPES.transferRejected
      ? OUTCOME_NAMES[payload.readUInt8()]
      : (OUTCOMES_BY_KIND[fields.kind] ?? "settled");
  check(
    outcome !== undefined &&
      (type === EVENT_TYPES.executed || type === EVENT_TYPES.transferRejected),
    `the event at index ${index} has an unknown type or outcome`,
  );
  const line = {
    index,
    timestampMs,
    id: entry.id,
    outcome,
    ...fields,
    ...(fields.kind === "reserve" && { reservationId: index }),
  };
  if (legs.length === 0) {
    return [line];
  }
  const issuance = `${Number.parseInt(entry.id, 10)}:${ISSUANCE_INDEX}`;
  return legs
    .map((leg, number) => ({
      ...line,
      payer: issuance,
      payee: issuance,
      ...leg,
      ...(leg.currency !== undefined && { leg: number }),
    }))
    .filter(({ payer, payee }) =>
      [payer, payee].some((account) => account.startsWith(`${member}:`)),
    );
}
