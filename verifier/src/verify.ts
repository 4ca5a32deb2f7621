#!/usr/bin/env node
// Verifies a receipt or a feed page offline.

import { stringify } from "lossless-json";
import type { Genesis } from "./cluster.js";
import { check } from "./encoding.js";
import { FEED_PAGE_FORMAT, type FeedPage, FeedVerifier } from "./feed.js";
import { describeInstruction } from "./instruction.js";
import { type Receipt, readJson, readReceipt, verifyReceipt } from "./receipt.js";
import { listStatementLines } from "./statement.js";

/** A message may quote the file, whose control characters could rewrite a terminal's line. */
const escapeLine = (text: string) =>
  text.replace(/[^ -~]/gu, (character) => `\\u{${character.codePointAt(0)?.toString(16)}}`);

function describeReceipt(genesis: Genesis, receipt: Receipt): string {
  const verified = verifyReceipt(genesis, receipt);
  const { id, index, instruction, outcome, isOfLedger, unprovenOutcomeCause } = verified;
  const cause = unprovenOutcomeCause === undefined ? "" : `: ${unprovenOutcomeCause}`;
  // A saved transfer has moved money only if its outcome is settled.
  const subject = isOfLedger ? describeInstruction(instruction) : "application_instruction";
  return `${id} is saved at index ${index}; ${subject}, outcome ${outcome ?? "NOT PROVEN"}${cause}`;
}

function describeFeedPage(genesis: Genesis, page: FeedPage): string {
  const member = Number(page.member);
  const { events, nextCursor } = new FeedVerifier(genesis).verifyPage(page, {
    member,
    cursor: `${page.cursor}@current`,
  });
  const lines = events
    .filter((event) => event.isOfLedger)
    .flatMap((event) => listStatementLines(member, event));
  return [
    `member ${member} has exactly ${events.length} events from cursor ${page.cursor} to ${nextCursor}`,
    ...lines.map((line) => stringify(line)),
  ].join("\n");
}

try {
  const [genesisFile, file, ...surplus] = process.argv.slice(2);
  check(
    genesisFile !== undefined && file !== undefined && surplus.length === 0,
    "usage: tierlog-verify GENESIS_FILE RECEIPT_OR_FEED_PAGE_FILE",
  );
  const genesis = readJson(genesisFile) as Genesis;
  const page = readJson(file) as FeedPage;
  const description =
    page.format === FEED_PAGE_FORMAT
      ? describeFeedPage(genesis, page)
      : describeReceipt(genesis, readReceipt(file));
  console.log(`valid: ${description}`);
} catch (error) {
  console.log(escapeLine(`invalid: ${error instanceof Error ? error.message : error}`));
  process.exitCode = 1;
}
