// Needs a lab's GENESIS_FILE, and the GATEWAY_URL of its member 0, through which it pays member 3.

import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { randomUUID } from "node:crypto";
import { once } from "node:events";
import { readFileSync } from "node:fs";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { fileURLToPath } from "node:url";
import { TestDatabase } from "./test-database.js";

const { GENESIS_FILE: genesisFile = "", GATEWAY_URL: gatewayUrl = "" } = process.env;
const PROGRAM = fileURLToPath(new URL("store-feed.js", import.meta.url));
const BATCH_SIZE = 200;

/** Holds each page's transaction open after its writes, so that a kill arrives within it. */
const DELAY_COMMITS = `
  CREATE FUNCTION delay_commit() RETURNS trigger LANGUAGE plpgsql
    AS 'BEGIN PERFORM pg_sleep(0.5); RETURN NULL; END';
  CREATE TRIGGER delay_commit AFTER INSERT ON statement_lines EXECUTE FUNCTION delay_commit()`;

/** Returns the index and the amount of each payment. */
async function submitPayments(): Promise<string[]> {
  const payments = Array.from({ length: BATCH_SIZE }, (_, offset) => ({
    idempotency_key: randomUUID(),
    from: "0:0",
    to: "3:9",
    amount: offset + 1,
  }));
  const response = await fetch(new URL("/v1/payment-batches", gatewayUrl), {
    method: "POST",
    headers: { "Content-Type": "application/json" },
    body: JSON.stringify({ payments }),
  });
  assert.equal(response.status, 200);
  const { results } = (await response.json()) as { results: { index: number }[] };
  return results.map(({ index }, offset) => `${index} ${offset + 1}`);
}

test("stores each payment once, through kills of consumers and the database", {
  timeout: 300_000,
}, async (context) => {
  assert(
    genesisFile && gatewayUrl,
    "expected the environment variables GENESIS_FILE and GATEWAY_URL",
  );
  const database = new TestDatabase();
  context.after(() => database.deleteDatabase());
  await database.startServer();
  await database.runQuery(
    readFileSync(new URL("../schema.sql", import.meta.url), "utf8") + DELAY_COMMITS,
  );
  const expected = await submitPayments();
  const firstIndex = Math.min(...expected.map((payment) => Number.parseInt(payment, 10)));

  function startConsumer() {
    const consumer = spawn(
      process.execPath,
      [PROGRAM, genesisFile, gatewayUrl, "3", `${firstIndex}`],
      {
        env: { ...process.env, ...database.environment },
        stdio: ["ignore", "ignore", "inherit"],
      },
    );
    consumer.on("exit", (exitCode) => assert.equal(exitCode, null));
    context.after(() => consumer.kill("SIGKILL"));
    return consumer;
  }
  async function listStored() {
    return (await database.runQuery("SELECT index, amount FROM statement_lines")).map(
      (row) => `${row.index} ${row.amount}`,
    );
  }
  async function waitForOpenTransaction() {
    const query = "SELECT pid FROM pg_stat_activity WHERE wait_event = 'PgSleep'";
    while ((await database.runQuery(query)).length === 0) {
      if ((await listStored()).length >= expected.length) {
        expected.push(...(await submitPayments()));
      }
      await sleep(20, undefined, { signal: context.signal });
    }
  }

  // The server commits this consumer's statement, and nobody receives the result.
  const first = startConsumer();
  await waitForOpenTransaction();
  first.kill("SIGKILL");

  // These two race for each page. The database rolls back one page while both survive, and one while one does.
  const second = startConsumer();
  startConsumer();
  for (const victim of [undefined, second]) {
    expected.push(...(await submitPayments()));
    await waitForOpenTransaction();
    await database.killServer();
    victim?.kill("SIGKILL");
    await database.startServer();
  }

  startConsumer();
  for (let round = 0; round < 3; round++) {
    expected.push(...(await submitPayments()));
    while (new Set(await listStored()).size < expected.length) {
      await sleep(100, undefined, { signal: context.signal });
    }
  }
  assert.deepEqual((await listStored()).sort(), expected.sort());
});

// Bug 754.
test("stores the payments before a jar's period, and ends there", async (context) => {
  const testData = fileURLToPath(new URL("../../../verifier/testdata/jar-period", import.meta.url));
  const database = new TestDatabase();
  context.after(() => database.deleteDatabase());
  await database.startServer();
  await database.runQuery(readFileSync(new URL("../schema.sql", import.meta.url), "utf8"));

  for (const member of [0, 1]) {
    const page = readFileSync(`${testData}/member-${member}-from-0.json`);
    const server = createServer((_, response) => response.end(page)).listen(0, "127.0.0.1");
    context.after(() => server.close());
    await once(server, "listening");
    const url = `http://127.0.0.1:${(server.address() as AddressInfo).port}`;
    const consumer = spawn(
      process.execPath,
      [PROGRAM, `${testData}/genesis.json`, url, `${member}`],
      {
        env: { ...process.env, ...database.environment },
        stdio: "ignore",
      },
    );
    assert.deepEqual(await once(consumer, "exit"), [1, null]);
  }

  assert.deepEqual(
    await database.runQuery(
      "SELECT member, index, cursor FROM statement_lines NATURAL JOIN feed_cursors ORDER BY member",
    ),
    [0, 1].map((member) => ({ member, index: "0", cursor: "0:1:0" })),
  );
});
