// The scene of ../chaos: the callers join the cluster of a replay, and so meet every fault of its workload.
import { spawn } from "node:child_process";
import { once } from "node:events";
import { readdirSync } from "node:fs";
import { setTimeout as sleep } from "node:timers/promises";
import { createInterface } from "node:readline";
import { root } from "./cluster.js";

/** A replay opens the gateway of one node in each zone. In the named workloads, those are n1, n3 and n5. */
const GATEWAY_PORT_OFFSETS = [0, 2, 4];
/** The workload's last faults are undone within this time of its duration, and it reads back for longer. */
const LAST_FAULT_MS = 5000;

export async function start(work, seconds) {
  const args = ["replay", `${work}/workload`, "--history", `${work}/run.csv`, "--scratch", `${work}/scratch`];
  const replay = spawn(`${root}tidepool`, args, { stdio: ["ignore", "inherit", "pipe"] });
  process.on("exit", () => replay.kill());
  const exit = once(replay, "exit");
  let page;
  await new Promise((resolve, reject) => {
    exit.then(() => reject(new Error("the replay ended before it played")));
    createInterface(replay.stderr).on("line", (line) => {
      if (!line.startsWith("operations ended")) console.error(line);
      if (line.startsWith("status page: ")) page = new URL(line.split(" ")[2]);
      if (line.startsWith("created")) resolve();
    });
  });
  // Counted from the replay's start, since it stops its nodes on time however long the callers took to set up.
  const faultsEnd = sleep(seconds * 1000 + LAST_FAULT_MS);
  process.env.TIDEPOOL_CLUSTER = `${work}/scratch/${readdirSync(`${work}/scratch`)[0]}/cluster`;
  return {
    api: GATEWAY_PORT_OFFSETS.map((offset) => `${page.hostname}:${Number(page.port) + offset}`),
    nodesFile: `${work}/workload/nodes.csv`,
    async disturb() {
      await faultsEnd;
      return ["the workload's"];
    },
    async finish() {
      const [code] = await exit;
      if (code !== 0) throw new Error(`the replay exited with ${code}`);
    },
  };
}
