// The instructions of docs/ledger.md.

const TRANSFER_HEADER_BYTES = 25;
const EXPIRING_HEADER_BYTES = 41;
const LEDGER_PREFIX = Buffer.from("\x03TLLEDGER");
const FIRST_LEG_OFFSET = 12;
const LEG_BYTES = 27;
const MAX_LEG_COUNT = 64;

const formatAccount = (bytes: Buffer, offset: number) =>
  `${bytes.readInt32BE(offset)}:${bytes.readInt32BE(offset + 4)}`;

function formatCurrency(bytes: Buffer, offset: number): string {
  const code = bytes.toString("latin1", offset, offset + 3);
  if (!/^[A-Z]{3}$/.test(code)) {
    throw new RangeError("expected a currency code");
  }
  return code;
}

const formatMoney = (bytes: Buffer, offset: number) =>
  `${bytes.readBigInt64BE(offset)} ${formatCurrency(bytes, offset + 8)}`;

function formatLegs(fields: Buffer): string {
  const length = fields.readInt32BE(FIRST_LEG_OFFSET - 4);
  if (length < 1 || length > MAX_LEG_COUNT) {
    throw new RangeError(`leg count is ${length}, expected 1 to ${MAX_LEG_COUNT}`);
  }
  return Array.from({ length }, (_, index) => {
    const leg = fields.subarray(FIRST_LEG_OFFSET + index * LEG_BYTES);
    return `${formatMoney(leg, 16)} from ${formatAccount(leg, 0)} to ${formatAccount(leg, 8)}`;
  }).join(" and ");
}

/** Indexed by kind. Each throws a RangeError if the fields are malformed. */
const FORMATTERS: ((fields: Buffer) => string)[] = [
  (fields) => `open_account ${formatAccount(fields, 0)} in ${formatCurrency(fields, 8)}`,
  (fields) => `close_account ${formatAccount(fields, 0)}`,
  (fields) => `fund: ${formatMoney(fields, 8)} to ${formatAccount(fields, 0)}`,
  (fields) => `defund: ${formatMoney(fields, 8)} from ${formatAccount(fields, 0)}`,
  (fields) => `linked: ${formatLegs(fields)}`,
  (fields) => `reserve: ${formatLegs(fields)}`,
  (fields) => `post reservation ${fields.readBigInt64BE(0)}: ${formatLegs(fields)}`,
  (fields) => `void reservation ${fields.readBigInt64BE(0)}`,
];

function describeLedgerInstruction(bytes: Buffer): string | undefined {
  try {
    const kind = bytes.readUInt8(LEDGER_PREFIX.length);
    return FORMATTERS[kind]?.(bytes.subarray(LEDGER_PREFIX.length + 1));
  } catch (error) {
    if (error instanceof RangeError) {
      return undefined;
    }
    throw error;
  }
}

function describeTransfer(bytes: Buffer): string | undefined {
  const hasExpiry =
    bytes.length >= EXPIRING_HEADER_BYTES && bytes.toString("latin1", 25, 33) === "TLEXPIRY";
  return (bytes[0] === 1 ? bytes.length >= TRANSFER_HEADER_BYTES : bytes[0] === 2 && hasExpiry)
    ? `${bytes.readBigInt64BE(17)} from ${formatAccount(bytes, 1)} to ${formatAccount(bytes, 9)}`
    : undefined;
}

export function describeInstruction(bytes: Buffer): string {
  const hasPrefix = bytes.subarray(0, LEDGER_PREFIX.length).equals(LEDGER_PREFIX);
  const description = hasPrefix ? describeLedgerInstruction(bytes) : describeTransfer(bytes);
  return description ?? "not a transfer";
}
