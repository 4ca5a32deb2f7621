// The canonical encoding and the domains of docs/reference/formats.md.

import { createHash } from "node:crypto";

export function check(condition: boolean, message: string): asserts condition {
  if (!condition) {
    throw new Error(message);
  }
}

export function parseHex(text: string): Buffer {
  const bytes = Buffer.from(text, "hex");
  check(bytes.length * 2 === text.length, "a field is not hexadecimal");
  return bytes;
}

export function encodeInt32(value: number | bigint): Buffer {
  const bytes = Buffer.alloc(4);
  bytes.writeInt32BE(Number(value));
  return bytes;
}

export function encodeInt64(value: bigint): Buffer {
  const bytes = Buffer.alloc(8);
  bytes.writeBigInt64BE(value);
  return bytes;
}

export const encodeBytes = (bytes: Buffer) => Buffer.concat([encodeInt32(bytes.length), bytes]);
export const encodeString = (text: string) => encodeBytes(Buffer.from(text));
export const encodeList = (items: Buffer[]) => Buffer.concat([encodeInt32(items.length), ...items]);

const EXTENSION_MARKER = 0xff;

export const encodeExtension = (value: Buffer | undefined) =>
  Buffer.concat(value ? [Buffer.of(EXTENSION_MARKER), value] : []);

export const computeSha256 = (...parts: Buffer[]): Buffer =>
  createHash("sha256").update(Buffer.concat(parts)).digest();

export const encodeTag = (domain: string) => encodeString(`tierlog/1/${domain}`);

export const hashInDomain = (domain: string, ...parts: Buffer[]) =>
  computeSha256(encodeTag(domain), ...parts);

export class Decoder {
  private offset = 0;

  private constructor(private readonly input: Buffer) {}

  static decodeHex<T>(text: string, read: (decoder: Decoder) => T): T {
    return Decoder.decodeBytes(parseHex(text), read);
  }

  static decodeBytes<T>(input: Buffer, read: (decoder: Decoder) => T): T {
    const decoder = new Decoder(input);
    const value = read(decoder);
    check(!decoder.hasRemaining(), "an encoding has trailing bytes");
    return value;
  }

  readFixed(length: number): Buffer {
    check(length >= 0 && length <= this.input.length - this.offset, "an encoding is truncated");
    this.offset += length;
    return this.input.subarray(this.offset - length, this.offset);
  }

  readByte = () => this.readFixed(1).readUInt8();
  readInt32 = () => this.readFixed(4).readInt32BE();
  readInt64 = () => this.readFixed(8).readBigInt64BE();
  readHash = () => this.readFixed(32);
  readBytes = () => this.readFixed(this.readInt32());

  peekByte = () => this.input[this.offset];

  hasRemaining = () => this.offset < this.input.length;

  /** Reads an unsigned LEB128 number. */
  readVarint(): bigint {
    const byte = this.readByte();
    return BigInt(byte & 0x7f) + (byte < 0x80 ? 0n : this.readVarint() << 7n);
  }

  readList<T>(read: (decoder: Decoder) => T): T[] {
    const count = this.readInt32();
    check(count >= 0 && count <= this.input.length, `a list has ${count} elements`);
    return Array.from({ length: count }, () => read(this));
  }

  readOptional<T>(read: (decoder: Decoder) => T): T | undefined {
    const flag = this.readByte();
    check(flag <= 1, `a flag is ${flag}, expected 0 or 1`);
    return flag === 1 ? read(this) : undefined;
  }

  readExtension<T>(read: (decoder: Decoder) => T): T | undefined {
    if (this.input[this.offset] !== EXTENSION_MARKER) {
      return undefined;
    }
    this.offset++;
    return read(this);
  }

  /** Reads a structure, and adds the bytes that encode it, which are what is hashed or signed. */
  readWithEncoding<T>(read: () => T): T & { encoding: Buffer } {
    const start = this.offset;
    return { ...read(), encoding: this.input.subarray(start, this.offset) };
  }
}
