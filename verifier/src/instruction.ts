// The instructions of docs/reference/ledger.md.

const TRANSFER_HEADER_BYTES = 25;
const EXPIRING_HEADER_BYTES = 41;
const LEDGER_PREFIX = Buffer.from("\x03TLLEDGER");
const FIRST_LEG_OFFSET = 12;
const LEG_BYTES = 27;
const MAX_LEG_COUNT = 64;
const MAX_MEMBER_COUNT = 1000;
const AGENTS_OFFSET = 8 + LEG_BYTES;
/** Printable ASCII without lower case, `;`, `=`, `@`, outer spaces or the `XXX` of a head office. */
const AGENT_NAME = /^(?! |.* $|[A-Z0-9]{4}[A-Z]{2}[A-Z0-9]{2}XXX$)[ -:<>?A-`{-~]{1,63}$/;

/** Accounts are `member:index`. A funding has no payer, and a defunding no payee. */
export interface Leg {
  payer?: string;
  payee?: string;
  /** In minor units. */
  amount: bigint;
  /** Absent for a plain transfer, which is in the default currency. */
  currency?: string;
}

export interface Instruction {
  kind:
    | "transfer"
    | "open"
    | "close"
    | "fund"
    | "defund"
    | "linked"
    | "reserve"
    | "post"
    | "void"
    | "assign_agent"
    | "choose_agent_account";
  legs: Leg[];
  /** The account that is opened, closed or chosen. */
  account?: string;
  /** That of an opened or chosen account. */
  currency?: string;
  reservationId?: bigint;
  /** The paying and the receiving agent of a transfer that names them, or the one that is changed. */
  agents?: string[];
  /** The member to which an agent is assigned. Absent if the assignment ends. */
  member?: number;
}

function readAccount(bytes: Buffer, offset: number): string {
  const [member, index] = [bytes.readInt32BE(offset), bytes.readInt32BE(offset + 4)];
  if (member < 0 || member >= MAX_MEMBER_COUNT || index < 0) {
    throw new RangeError(`${member}:${index} is not an account id`);
  }
  return `${member}:${index}`;
}

function readAmount(bytes: Buffer, offset: number): bigint {
  const amount = bytes.readBigInt64BE(offset);
  if (amount < 1n) {
    throw new RangeError(`amount is ${amount}, expected at least 1`);
  }
  return amount;
}

function readCurrency(bytes: Buffer, offset: number): string {
  const code = bytes.toString("latin1", offset, offset + 3);
  if (!/^[A-Z]{3}$/.test(code)) {
    throw new RangeError("expected a currency code");
  }
  return code;
}

const readMoney = (bytes: Buffer, offset: number) => ({
  amount: readAmount(bytes, offset),
  currency: readCurrency(bytes, offset + 8),
});

const readLeg = (bytes: Buffer): Leg => ({
  payer: readAccount(bytes, 0),
  payee: readAccount(bytes, 8),
  ...readMoney(bytes, 16),
});

/** Returns an agent's name, and the bytes after it. */
function readName(bytes: Buffer, isOptional = false): [string, Buffer] {
  const length = bytes.readUInt32BE();
  const name = bytes.toString("latin1", 4, 4 + length);
  if (name.length !== length || !(AGENT_NAME.test(name) || (isOptional && length === 0))) {
    throw new RangeError("expected the name of an agent");
  }
  return [name, bytes.subarray(4 + length)];
}

/** Like `readName`, for a name that its alias follows. */
function readAgent(bytes: Buffer): [string, Buffer] {
  const [name, alias] = readName(bytes);
  return [name, readName(alias, true)[1]];
}

function parseAgentPayment(fields: Buffer): Instruction {
  const [payer, remainder] = readAgent(fields.subarray(AGENTS_OFFSET));
  return {
    kind: "transfer",
    legs: [readLeg(fields.subarray(8))],
    agents: [payer, readAgent(remainder)[0]],
  };
}

function parseAssignment(fields: Buffer): Instruction {
  const [agent, remainder] = readName(fields);
  const member = remainder.readInt32BE();
  if (member < -1 || member >= MAX_MEMBER_COUNT) {
    throw new RangeError(`member is ${member}, expected -1 to ${MAX_MEMBER_COUNT - 1}`);
  }
  return { kind: "assign_agent", legs: [], agents: [agent], ...(member >= 0 && { member }) };
}

function parseChoice(fields: Buffer): Instruction {
  const [agent, remainder] = readName(fields);
  return {
    kind: "choose_agent_account",
    legs: [],
    agents: [agent],
    account: readAccount(remainder, 0),
    currency: readCurrency(remainder, 8),
  };
}

function readLegs(fields: Buffer): Leg[] {
  const length = fields.readInt32BE(FIRST_LEG_OFFSET - 4);
  if (length < 1 || length > MAX_LEG_COUNT) {
    throw new RangeError(`leg count is ${length}, expected 1 to ${MAX_LEG_COUNT}`);
  }
  return Array.from({ length }, (_, index) =>
    readLeg(fields.subarray(FIRST_LEG_OFFSET + index * LEG_BYTES)),
  );
}

/** Indexed by kind. Each throws a RangeError if the fields are malformed. */
const PARSERS: ((fields: Buffer) => Instruction)[] = [
  (fields) => ({
    kind: "open",
    legs: [],
    account: readAccount(fields, 0),
    currency: readCurrency(fields, 8),
  }),
  (fields) => ({ kind: "close", legs: [], account: readAccount(fields, 0) }),
  (fields) => ({
    kind: "fund",
    legs: [{ payee: readAccount(fields, 0), ...readMoney(fields, 8) }],
  }),
  (fields) => ({
    kind: "defund",
    legs: [{ payer: readAccount(fields, 0), ...readMoney(fields, 8) }],
  }),
  (fields) => ({ kind: "linked", legs: readLegs(fields) }),
  (fields) => ({ kind: "reserve", legs: readLegs(fields) }),
  (fields) => ({ kind: "post", legs: readLegs(fields), reservationId: fields.readBigInt64BE(0) }),
  (fields) => ({ kind: "void", legs: [], reservationId: fields.readBigInt64BE(0) }),
  parseAgentPayment,
  parseAssignment,
  parseChoice,
];

function parseLedgerInstruction(bytes: Buffer): Instruction | undefined {
  const kind = bytes.readUInt8(LEDGER_PREFIX.length);
  return PARSERS[kind]?.(bytes.subarray(LEDGER_PREFIX.length + 1));
}

function parseTransfer(bytes: Buffer): Instruction | undefined {
  const hasExpiry =
    bytes.length >= EXPIRING_HEADER_BYTES && bytes.toString("latin1", 25, 33) === "TLEXPIRY";
  if (!(bytes[0] === 1 ? bytes.length >= TRANSFER_HEADER_BYTES : bytes[0] === 2 && hasExpiry)) {
    return undefined;
  }
  const leg = {
    payer: readAccount(bytes, 1),
    payee: readAccount(bytes, 9),
    amount: readAmount(bytes, 17),
  };
  return { kind: "transfer", legs: [leg] };
}

/** Returns what an instruction asks the ledger for. Only its outcome says whether that has happened. */
export function parseInstruction(bytes: Buffer): Instruction | undefined {
  const hasPrefix = bytes.subarray(0, LEDGER_PREFIX.length).equals(LEDGER_PREFIX);
  try {
    return hasPrefix ? parseLedgerInstruction(bytes) : parseTransfer(bytes);
  } catch (error) {
    if (error instanceof RangeError) {
      return undefined;
    }
    throw error;
  }
}

const joinPresent = (separator: string, ...parts: (string | undefined)[]) =>
  parts.filter(Boolean).join(separator);

const describeLeg = ({ amount, currency, payer, payee }: Leg) =>
  joinPresent(" ", `${amount}`, currency, payer && `from ${payer}`, payee && `to ${payee}`);

/** Like `parseInstruction`, as one line of text. */
export function describeInstruction(bytes: Buffer): string {
  const instruction = parseInstruction(bytes);
  if (instruction === undefined) {
    return "not a transfer";
  }
  const { kind, legs, account, currency, reservationId, agents, member } = instruction;
  if (agents !== undefined) {
    const subject = joinPresent(
      " ",
      kind === "transfer" ? "agent_payment" : kind,
      agents.join(" to "),
      member === undefined ? undefined : `to member ${member}`,
      account && `${account} in ${currency}`,
    );
    return joinPresent(": ", subject, ...legs.map(describeLeg));
  }
  if (account !== undefined) {
    return joinPresent(" in ", `${kind}_account ${account}`, currency);
  }
  const subject = reservationId === undefined ? kind : `${kind} reservation ${reservationId}`;
  return joinPresent(
    ": ",
    kind === "transfer" ? undefined : subject,
    legs.map(describeLeg).join(" and "),
  );
}
