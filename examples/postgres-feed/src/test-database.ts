// A PostgreSQL server for the test, from the installation that `pg_config` names.

import { type ChildProcess, execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { chownSync, mkdtempSync, rmSync } from "node:fs";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import pg from "pg";

const NOBODY = 65534;
const START_ATTEMPTS = 600;

/** It listens only on a Unix socket in its own directory. */
export class TestDatabase {
  // PostgreSQL refuses to run as root, and another user may have no access to TMPDIR.
  readonly #owner = process.getuid?.() === 0 ? { uid: NOBODY, gid: NOBODY } : undefined;
  readonly #directory = mkdtempSync("/tmp/postgres-feed-");
  readonly #binDirectory = execFileSync("pg_config", ["--bindir"], { encoding: "utf8" }).trim();
  #server: ChildProcess | undefined;

  readonly environment = {
    PGHOST: this.#directory,
    PGPORT: "5432",
    PGUSER: "test",
    PGDATABASE: "postgres",
  };

  constructor() {
    if (this.#owner) {
      chownSync(this.#directory, NOBODY, NOBODY);
    }
    execFileSync(
      join(this.#binDirectory, "initdb"),
      ["--pgdata=data", "--username=test", "--auth=trust", "--no-locale", "--no-sync"],
      { ...this.#owner, cwd: this.#directory },
    );
  }

  /** A server exits at once while a process of the previous one remains, so this starts it again. */
  async startServer(): Promise<void> {
    for (let attempt = 1; ; attempt++) {
      if (!this.#isRunning()) {
        this.#server = spawn(
          join(this.#binDirectory, "postgres"),
          ["-D", "data", "-h", "", "-k", this.#directory, "-p", this.environment.PGPORT],
          { ...this.#owner, cwd: this.#directory, stdio: ["ignore", "ignore", "inherit"] },
        );
      }
      try {
        await this.runQuery("SELECT 1");
        return;
      } catch (error) {
        if (attempt === START_ATTEMPTS) {
          throw error;
        }
        await sleep(100);
      }
    }
  }

  /** Sends SIGKILL to the server and to its backends. */
  async killServer(): Promise<void> {
    const server = this.#server;
    if (server === undefined || !this.#isRunning()) {
      return;
    }
    const backends = await this.runQuery(
      "SELECT pid FROM pg_stat_activity WHERE pid <> pg_backend_pid()",
    );
    server.kill("SIGKILL");
    for (const { pid } of backends) {
      try {
        process.kill(pid, "SIGKILL");
      } catch {
        // It has already ended with the server.
      }
    }
    await once(server, "exit");
  }

  async runQuery(text: string) {
    const { PGHOST: host, PGPORT: port, PGUSER: user, PGDATABASE: database } = this.environment;
    const client = new pg.Client({ host, port: Number(port), user, database });
    await client.connect();
    return (await client.query(text).finally(() => client.end())).rows;
  }

  /** Unlike SIGKILL, SIGQUIT lets the server release its shared memory. */
  async deleteDatabase(): Promise<void> {
    if (this.#server !== undefined && this.#isRunning()) {
      this.#server.kill("SIGQUIT");
      await once(this.#server, "exit");
    }
    rmSync(this.#directory, { recursive: true });
  }

  #isRunning(): boolean {
    return this.#server?.exitCode === null && this.#server.signalCode === null;
  }
}
