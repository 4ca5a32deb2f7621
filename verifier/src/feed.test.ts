// testdata/feed/generate.sh describes the test data.

import assert from "node:assert/strict";
import { test } from "node:test";
import { fileURLToPath } from "node:url";
import { readOrderCertificate } from "./certificate.js";
import { Decoder } from "./encoding.js";
import { verifyEntries } from "./entries.js";
import {
  type FeedPage,
  FeedVerifier,
  type Genesis,
  listStatementLines,
  readJson,
} from "./index.js";
import { parseInstruction } from "./instruction.js";

const readTestData = (name: string) =>
  readJson(fileURLToPath(new URL(`../testdata/feed/${name}.json`, import.meta.url)));
const genesis = readTestData("genesis") as Genesis;
const whole = readTestData("whole") as FeedPage;
const suffix = readTestData("suffix") as FeedPage;
const end = readTestData("end") as FeedPage;
const empty = readTestData("empty") as FeedPage;

const verifyAsClaimed = (page: FeedPage) =>
  new FeedVerifier(genesis).verifyPage(page, { member: Number(page.member), cursor: page.cursor });

const describeLines = (page: FeedPage) =>
  verifyAsClaimed(page)
    .events.flatMap((event) => listStatementLines(2, event))
    .map((line) =>
      [
        line.index,
        line.kind,
        line.account,
        line.payer,
        line.payee,
        line.amount,
        line.currency,
        line.outcome,
      ]
        .filter((value) => value !== undefined)
        .join(" "),
    );

test("lists every kind of line of a member, and none of the others' payments", () => {
  assert.deepEqual(describeLines(whole), [
    "0 open 2:1000 USD opened",
    "1 fund 1:999999999 2:1000 990 USD settled",
    "3 transfer 3:0 2:0 5 settled",
    "4 transfer 2:0 3:0 6 expired",
    "5 reserve 2:0 3:0 900 EUR reserved",
    "6 post 2:0 3:0 900 EUR settled",
    "7 linked 3:0 2:1 2 EUR settled",
    "8 defund 2:1000 1:999999999 990 USD settled",
    "9 close 2:1000 closed",
    "10 reserve 2:0 3:0 7 EUR reserved",
    "11 void voided",
    "12 reserve 2:0 3:0 8 EUR reserved",
    "13 expiry",
  ]);
});

test("a page starts at any index, and proves the end or the absence of a feed", () => {
  assert.deepEqual(describeLines(suffix), describeLines(whole).slice(3));
  for (const page of [end, empty]) {
    const { events, isLast } = verifyAsClaimed(page);
    assert.deepEqual({ events, isLast }, { events: [], isLast: true });
  }
});

test("a page may omit only the boundaries that the verifier has", () => {
  const verifier = new FeedVerifier(genesis);
  const verifySuffix = () =>
    verifier.verifyPage({ ...suffix, epoch_boundaries: [] }, { member: 2, cursor: "4" });
  assert.throws(verifySuffix, /do not lead to epoch 1/);
  verifier.verifyPage(whole, { member: 2, cursor: "0" });
  assert.equal(verifier.getBoundaryCount(), 1);
  assert.equal(verifySuffix().isLast, true);
});

test("rejects a valid page for another request", () => {
  const verifier = new FeedVerifier(genesis);
  assert.throws(
    () => verifier.verifyPage(suffix, { member: 2, cursor: "0" }),
    /starts at the cursor/,
  );
  assert.throws(() => verifier.verifyPage(empty, { member: 2, cursor: "0" }), /of member 0/);
});

const FORGERIES: [FeedPage, RegExp][] = [
  [{ ...suffix, cursor: "3:0:0" }, /omits events before batch/],
  [{ ...end, cursor: "13:0:0" }, /omits the feed's events/],
  [{ ...empty, member: 3n }, /state proof omits the page/],
  [{ ...whole, entries_proof: suffix.entries_proof }, /omits the instruction at index 0/],
  [{ ...whole, entries_proof: "" }, /shows the next cursor 0:0:0/],
  // This turns the rejection at index 4, which has the code 6, into a settlement.
  [
    { ...whole, feed_proof: whole.feed_proof.replace("05020106", "05000106") },
    /not those of member 2/,
  ],
  [{ ...whole, state_summary: `01${whole.state_summary.slice(2)}` }, /not the certified one/],
];

for (const [page, cause] of FORGERIES) {
  test(`rejects a page with the cause ${cause}`, () => {
    assert.throws(() => verifyAsClaimed(page), cause);
  });
}

test("rejects an entries proof with any byte changed", () => {
  const { logRoot } = Decoder.decodeHex(whole.order_certificate, readOrderCertificate).checkpoint;
  const proof = Buffer.from(whole.entries_proof, "hex");
  for (const [offset, byte] of proof.entries()) {
    const altered = Buffer.from(proof).fill(byte ^ 1, offset, offset + 1);
    assert.throws(() => verifyEntries(altered.toString("hex"), logRoot));
  }
});

// Bug 754. testdata/jar-period/generate.sh describes the test data.
test("names the start of a jar's period, also if the member has no event in it", () => {
  const verifier = new FeedVerifier(readTestData("../jar-period/genesis") as Genesis);
  for (const member of [0, 1]) {
    const indexes = ["0", "2"].map((cursor) => {
      const page = readTestData(`../jar-period/member-${member}-from-${cursor}`) as FeedPage;
      return verifier.verifyPage(page, { member, cursor }).firstJarIndex;
    });
    assert.deepEqual(indexes, [1n, undefined]);
  }
});

// Bug 850.
test("lists an expiry directly before a jar's period", () => {
  const verifier = new FeedVerifier(readTestData("../jar-period/genesis") as Genesis);
  const page = readTestData("../jar-period/last-expiry") as FeedPage;
  const { events } = verifier.verifyPage(page, { member: 3, cursor: "0" });
  const lines = events.flatMap((event) => listStatementLines(3, event));
  assert.deepEqual(
    lines.map(({ kind }) => kind),
    ["reserve", "expiry"],
  );
});

// Bug 853.
test("takes bytes with an invalid account id for no transfer", () => {
  const encodeTransfer = (payee: string) =>
    Buffer.from(`01${"00".repeat(8)}${payee}${"00".repeat(7)}05`, "hex");
  assert.equal(parseInstruction(encodeTransfer("0000000100000000"))?.legs[0]?.payee, "1:0");
  for (const payee of ["00000001ffffffff", "ffffffff00000000", "000003e800000000"]) {
    assert.equal(parseInstruction(encodeTransfer(payee)), undefined);
  }
});

// Bug 1022. testdata/plan-feed/README.md describes the test data.
test("after a recovery plan, continues only a cursor that the plan has kept", () => {
  const planGenesis = readTestData("../plan-feed/genesis") as Genesis;
  const verifyAfterPlan = (name: string, cursor: string) =>
    new FeedVerifier(planGenesis).verifyPage(readTestData(`../plan-feed/${name}`) as FeedPage, {
      member: 1,
      cursor,
    });

  const { events, nextCursor } = verifyAfterPlan("kept", "0:1:0");
  assert.deepEqual(
    events.map((event) => event.position),
    [1n, 2n],
  );
  const term = BigInt(nextCursor.replace("0:3:0@", ""));
  for (const [name, position] of [
    ["replaced", "0:2:0"],
    ["index", "2"],
  ] as const) {
    assert.throws(
      () => verifyAfterPlan(name, position),
      new RegExp(`resume at the cursor 1@${term}$`),
    );
    assert.throws(
      () => verifyAfterPlan(name, `${position}@${term - 1n}`),
      /resume at the cursor 0@/,
    );
    assert.throws(
      () => verifyAfterPlan(name, `${position}@${term + 1n}`),
      /before the cursor's term/,
    );
    assert.equal(verifyAfterPlan(name, `${position}@${term}`).events.length, 1);
    assert.equal(verifyAfterPlan(name, `${position}@current`).events.length, 1);
  }
});

// Bug 1410. testdata/discarded-boundary/README.md describes the test data.
test("keeps no boundary of a rejected page", () => {
  const verifier = new FeedVerifier(readTestData("../discarded-boundary/genesis") as Genesis);
  const page = readTestData("../discarded-boundary/page") as FeedPage;
  const discarded = readTestData("../discarded-boundary/boundary") as { order_certificate: string };
  const forged = { ...page, epoch_boundaries: [...page.epoch_boundaries] };
  forged.epoch_boundaries[5] = discarded.order_certificate;
  const request = { member: 0, cursor: "3@current" };

  assert.throws(() => verifier.verifyPage(forged, request));
  assert.doesNotThrow(() => verifier.verifyPage(page, request));
  assert.throws(() => verifier.verifyPage(forged, request), /of another log/);
  assert.equal(verifier.getBoundaryCount(), page.epoch_boundaries.length);
});
