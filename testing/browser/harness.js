// A local cluster and a browser, for tests.
import { execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, readdirSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { createServer } from "node:net";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { fileURLToPath } from "node:url";
import { chromium } from "playwright-core";

const LAUNCHER = fileURLToPath(new URL("../../tidepool", import.meta.url));

export function openBrowser() {
  const executablePath =
    process.env.CHROMIUM ?? execFileSync("sh", ["-c", "command -v chromium"], { encoding: "utf8" }).trim();
  return chromium.launch({
    executablePath,
    args: ["--disable-gpu", "--disable-quic", "--disable-background-networking"],
  });
}

export async function freeAddress() {
  const server = createServer().listen(0, "127.0.0.1");
  await once(server, "listening");
  const { port } = server.address();
  await once(server.close(), "close");
  return `127.0.0.1:${port}`;
}

export async function stop(child) {
  if (child.kill()) await once(child, "exit");
}

export class Cluster {
  #folder = mkdtempSync(join(tmpdir(), "tidepool-browser-test-"));
  #env = { ...process.env, TIDEPOOL_CLUSTER: this.path("cluster"), TIDEPOOL_API_SECURITY: "PROXIED" };

  /** Nodes are rows of name, zone, rack and machine; servers of name, zone and rack. */
  start(nodes, servers) {
    const csv = (name, header, rows) => {
      writeFileSync(join(this.#folder, name), [header, ...rows.map((row) => row.join(","))].join("\n"));
      return join(this.#folder, name);
    };
    this.run(
      "up",
      "--replicas=1000",
      "--no-rehearsal",
      "--topology",
      csv("nodes.csv", "node,zone,rack,machine", nodes),
      "--servers",
      csv("servers.csv", "server,zone,rack", servers),
    );
    const status = JSON.parse(this.run("status", "--json"));
    this.token = this.run("token", "monitor", "browser").trim();
    this.urls = new Map(status.nodes.map((node) => [node.node, `http://${node.address}/`]));
  }

  run(...args) {
    return execFileSync(LAUNCHER, args, { env: this.#env, encoding: "utf8" });
  }

  spawn(...args) {
    return spawn(LAUNCHER, args, { env: this.#env, stdio: ["ignore", "ignore", "inherit"] });
  }

  path(name) {
    return join(this.#folder, name);
  }

  log(node) {
    return readFileSync(join(this.#folderOf(node), "node.log"), "utf8");
  }

  kill(node, signal = "SIGKILL") {
    process.kill(Number.parseInt(readFileSync(join(this.#folderOf(node), "pid"), "utf8"), 10), signal);
  }

  #folderOf(node) {
    const nodes = join(this.#folder, "cluster.nodes");
    return join(
      nodes,
      readdirSync(nodes).find((name) => name.startsWith(`${node}.`)),
    );
  }

  close() {
    this.run("down", "--erase");
    rmSync(this.#folder, { recursive: true });
  }
}
