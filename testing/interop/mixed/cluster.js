// A cluster started by `tidepool up`, and the faults that are done to its processes.
import { execFile } from "node:child_process";
import { readFileSync, readdirSync } from "node:fs";
import { setTimeout as sleep } from "node:timers/promises";
import { fileURLToPath } from "node:url";
import { promisify } from "node:util";

export const root = fileURLToPath(new URL("../../..", import.meta.url));

export async function tidepoolOf(checkout, ...args) {
  return JSON.parse((await promisify(execFile)(`${checkout}/tidepool`, [...args, "--json"])).stdout);
}

export const tidepool = (...args) => tidepoolOf(root, ...args);

/** Starts whichever nodes are not running. */
export const up = (checkout = root, ...more) =>
  tidepoolOf(checkout, "up", "--replicas=5000", "--max-volumes=5000", ...more);

/** A scene is a cluster, and what is done to it. This is the one of ../faults. */
export async function start() {
  const cluster = await up();
  return {
    api: cluster.api,
    nodesFile: `${cluster.data}/nodes.csv`,
    disturb: (random, stop) => injectFaults(cluster, random, stop),
  };
}

/** Strikes again and again, up to every node at once, and leaves all of them running. Returns the kinds of fault. */
async function injectFaults(cluster, random, stop) {
  const folders = readdirSync(cluster.data).filter((name) => !["nodes.csv", ".lock"].includes(name));
  const struck = [];
  while (!stop.aborted) {
    const pids = folders.map((folder) => Number(readFileSync(`${cluster.data}/${folder}/pid`, "utf8")));
    const count = random.of([1, 2, 3, 3, 4, 5, pids.length]);
    const victims = Array.from({ length: count }, () => pids.splice(random.below(pids.length), 1)[0]);
    const signal = random.of(["SIGKILL", "SIGSTOP", "SIGSTOP", "SIGTERM"]);
    victims.forEach((pid) => process.kill(pid, signal));
    await sleep(1000 + random.below(4000));
    if (signal === "SIGSTOP") {
      victims.forEach((pid) => process.kill(pid, "SIGCONT"));
    } else {
      await Promise.all(victims.map(exited));
      await up();
    }
    struck.push(`${signal} x${count}`);
    await sleep(random.below(2000));
  }
  return struck;
}

async function exited(pid) {
  for (let polls = 0; polls < 600; polls++) {
    try {
      if (readFileSync(`/proc/${pid}/cmdline`).length === 0) return;
    } catch {
      return;
    }
    await sleep(50);
  }
  throw new Error(`node process ${pid} did not end within 30 s`);
}
