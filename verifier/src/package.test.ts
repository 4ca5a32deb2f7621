import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { mkdtempSync, readdirSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { test } from "node:test";
import { fileURLToPath } from "node:url";

const PACKAGE_DIRECTORY = fileURLToPath(new URL("..", import.meta.url));

const PROGRAM = `
import { type Genesis, readJson, readReceipt, verifyReceipt } from "tierlog-verifier";
const { index } = verifyReceipt(readJson(process.argv[2]) as Genesis, readReceipt(process.argv[3]));
// @ts-expect-error The declarations say that an index is a bigint.
const text: string = index;
console.log(\`\${text}\`);
`;

test("the tarball installs elsewhere, with its types and its command", (context) => {
  const directory = mkdtempSync(join(tmpdir(), "consumer-"));
  context.after(() => rmSync(directory, { recursive: true }));
  const runProgram = (program: string, ...options: string[]) =>
    execFileSync(program, options, { cwd: directory, encoding: "utf8", stdio: "pipe" });
  const resolveTestData = (...names: string[]) =>
    names.map((name) => join(PACKAGE_DIRECTORY, "testdata", name));

  runProgram("npm", "pack", PACKAGE_DIRECTORY);
  const [tarball] = readdirSync(directory);
  writeFileSync(join(directory, "package.json"), '{"type": "module"}');
  writeFileSync(join(directory, "main.ts"), PROGRAM);
  runProgram("npm", "install", "--prefer-offline", "--no-audit", `./${tarball}`);
  runProgram(
    join(PACKAGE_DIRECTORY, "node_modules/.bin/tsc"),
    "--strict",
    "--module",
    "nodenext",
    "main.ts",
  );

  const receiptFiles = resolveTestData("exchange/genesis.json", "exchange/post.json");
  assert.equal(runProgram(process.execPath, "main.js", ...receiptFiles), "4\n");
  assert.match(
    runProgram(
      "node_modules/.bin/tierlog-verify",
      ...resolveTestData("feed/genesis.json", "feed/whole.json"),
    ),
    /^valid: member 2 has exactly 13 events/,
  );
});
