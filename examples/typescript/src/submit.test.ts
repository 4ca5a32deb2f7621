import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { cpSync, mkdtempSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { test } from "node:test";
import { fileURLToPath } from "node:url";
import { promisify } from "node:util";
import { Server, ServerCredentials } from "@grpc/grpc-js";

test("calls a server from a copy of the example outside the repository", async (context) => {
  const directory = mkdtempSync(join(tmpdir(), "example-"));
  context.after(() => rmSync(directory, { recursive: true }));
  cpSync(fileURLToPath(new URL("..", import.meta.url)), directory, { recursive: true });
  const server = new Server();
  context.after(() => server.forceShutdown());
  const bindServer = promisify(server.bindAsync.bind(server));
  const port = await bindServer("127.0.0.1:0", ServerCredentials.createInsecure());
  const command = [join(directory, "build/submit.js"), `127.0.0.1:${port}`, "k", "0:0", "1:0", "1"];

  await assert.rejects(promisify(execFile)(process.execPath, command), /UNIMPLEMENTED/);
});
