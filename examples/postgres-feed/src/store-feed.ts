// Follows a member's feed through a gateway, verifies each page, and stores its lines exactly once.
// The PG* environment variables name the database, which must have the tables of schema.sql.

import assert from "node:assert/strict";
import { setTimeout as sleep } from "node:timers/promises";
import pg from "pg";
import {
  type FeedPage,
  type FeedRequest,
  FeedVerifier,
  type Genesis,
  listStatementLines,
  parseJson,
  readJson,
  type VerifiedFeedPage,
} from "tierlog-verifier";

const POLL_INTERVAL_MS = 250;
const RETRY_DELAY_MS = 500;
const TIMEOUT_MS = 60_000;

/** The SQLSTATE classes for connections, rollbacks, exhausted resources and shutdowns. */
const TRANSIENT_SQL_STATES = /^(08|40|53|57)/;

/**
 * One statement, and so one transaction. It inserts the lines only if it advances the cursor from
 * the value that the page was read for, so neither a repeat nor a second consumer stores them twice.
 */
const STORE_PAGE = `
  WITH advanced AS (
    UPDATE feed_cursors SET cursor = $3, certificate = $4 WHERE member = $1 AND cursor = $2
    RETURNING member)
  INSERT INTO statement_lines
  SELECT line.* FROM advanced, json_populate_recordset(NULL::statement_lines, $5) AS line`;

class TransientError extends Error {}

const [genesisFile, gatewayUrl, memberText = "", firstCursor = "0"] = process.argv.slice(2);
assert(
  genesisFile &&
    gatewayUrl &&
    /^\d{1,3}$/.test(memberText) &&
    /^\d[\d:]*(@(\d+|current))?$/.test(firstCursor),
  "usage: store-feed.js GENESIS_FILE GATEWAY_URL MEMBER [FIRST_CURSOR]",
);
const member = Number(memberText);
const verifier = new FeedVerifier(readJson(genesisFile) as Genesis);
const pool = new pg.Pool({
  max: 1,
  connectionTimeoutMillis: TIMEOUT_MS,
  query_timeout: TIMEOUT_MS,
});
pool.on("error", (error) => console.error(`an idle connection has failed: ${error.message}`));

async function runQuery<Row extends pg.QueryResultRow>(text: string, values: unknown[]) {
  try {
    return (await pool.query<Row>(text, values)).rows;
  } catch (error) {
    const isPermanent =
      error instanceof pg.DatabaseError && !TRANSIENT_SQL_STATES.test(error.code ?? "");
    throw isPermanent ? error : new TransientError(`the database has failed: ${error}`);
  }
}

/** Only the database knows whether a statement has committed, so no cursor is kept in memory. */
async function readRequest(): Promise<FeedRequest> {
  const [row] = await runQuery<{ cursor: string; certificate: string | null }>(
    "SELECT cursor, certificate FROM feed_cursors WHERE member = $1",
    [member],
  );
  return {
    member,
    cursor: row?.cursor ?? firstCursor,
    previousCertificate: row?.certificate ?? undefined,
  };
}

async function fetchPage({ cursor }: FeedRequest): Promise<FeedPage> {
  const query = new URLSearchParams({ cursor, first_epoch: `${verifier.getBoundaryCount()}` });
  const url = new URL(`/v1/members/${member}/feed-page?${query}`, gatewayUrl);
  const { status, body } = await fetch(url, { signal: AbortSignal.timeout(TIMEOUT_MS) })
    .then(async (response) => ({ status: response.status, body: await response.text() }))
    .catch((error) => {
      throw new TransientError(`the gateway has not answered: ${error.cause ?? error}`);
    });
  if (status !== 200) {
    const message = `the gateway has answered with status ${status}: ${JSON.stringify(body)}`;
    throw status === 429 || status >= 500 ? new TransientError(message) : new Error(message);
  }
  return parseJson(body) as FeedPage;
}

async function storePage({ cursor, previousCertificate }: FeedRequest, page: VerifiedFeedPage) {
  const rows = page.events
    .flatMap((event) => listStatementLines(member, event))
    .map((line) => ({
      ...line,
      member,
      time: new Date(Number(line.timestampMs)),
      reservation_id: line.reservationId,
    }));
  const json = JSON.stringify(rows, (_, value) => (typeof value === "bigint" ? `${value}` : value));
  if (previousCertificate === undefined) {
    await runQuery("INSERT INTO feed_cursors VALUES ($1, $2) ON CONFLICT DO NOTHING", [
      member,
      cursor,
    ]);
  }
  await runQuery(STORE_PAGE, [member, cursor, page.nextCursor, page.certificate, json]);
}

// Any other error, such as an invalid page, a discarded cursor or pruned history, ends the process.
while (true) {
  try {
    const request = await readRequest();
    const page = verifier.verifyPage(await fetchPage(request), request);
    const { firstJarIndex } = page;
    if (firstJarIndex !== undefined) {
      const next = page.events.find((event) => !event.isOfLedger || event.position > firstJarIndex);
      const events = page.events.slice(0, next && page.events.indexOf(next));
      await storePage(request, { ...page, events, nextCursor: next?.cursor ?? page.nextCursor });
      throw new Error(
        `index ${firstJarIndex} is of an application jar, expected the built-in ledger; every line below it is stored`,
      );
    }
    if (page.events.length > 0) {
      await storePage(request, page);
    }
    if (page.isLast || page.events.length === 0) {
      await sleep(POLL_INTERVAL_MS);
    }
  } catch (error) {
    if (!(error instanceof TransientError)) {
      throw error;
    }
    console.error(error.message);
    await sleep(RETRY_DELAY_MS);
  }
}
