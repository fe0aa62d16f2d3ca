// The dashboard's queries and the alert rules, in a real Prometheus that scrapes a real cluster and an agent.
import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { readFileSync, writeFileSync } from "node:fs";
import { after, before, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { fileURLToPath } from "node:url";
import { Cluster, freeAddress, stop } from "./harness.js";

const PATIENCE_MS = 90_000;
const deployed = (name) => fileURLToPath(new URL(`../../deploy/${name}`, import.meta.url));
const { panels } = JSON.parse(readFileSync(deployed("dashboard.json"), "utf8"));

const cluster = new Cluster();
let prometheus, agent, address, home;

before(async () => {
  cluster.start(
    Array.from({ length: 7 }, (_, n) => [`n${n}`, "z", `r${n}`, `m${n}`]),
    [
      ["east", "z", "r0"],
      ["west", "z", "r1"],
    ],
  );
  cluster.run("create", "v", "east", "west");
  home = cluster.urls.get("n0");
  const agentAddress = await freeAddress();
  agent = cluster.spawn(
    "agent",
    "--server=west",
    `--data=${cluster.path("agent")}`,
    `--metrics-bind=${agentAddress}`,
    "--no-rehearsal",
  );
  const authorization = { type: "Bearer", credentials: cluster.token };
  writeFileSync(
    cluster.path("prometheus.yml"),
    JSON.stringify({
      global: { scrape_interval: "2s", evaluation_interval: "2s" },
      rule_files: [deployed("alerts.yml")],
      scrape_configs: [
        { job_name: "tidepool", authorization, http_sd_configs: [{ url: `${home}v1/targets`, authorization }] },
        { job_name: "tidepool-agent", static_configs: [{ targets: [agentAddress] }] },
      ],
    }),
  );
  address = await freeAddress();
  prometheus = spawn(
    "prometheus",
    [
      `--config.file=${cluster.path("prometheus.yml")}`,
      `--storage.tsdb.path=${cluster.path("tsdb")}`,
      `--web.listen-address=${address}`,
      "--log.level=error",
    ],
    { stdio: "inherit" },
  );
});

after(async () => {
  await Promise.all([prometheus, agent].filter(Boolean).map(stop));
  cluster.close();
});

async function ask(path) {
  const answer = await (await fetch(`http://${address}/api/v1/${path}`)).json();
  assert.equal(answer.status, "success", answer.error);
  return answer.data;
}

/** The values that a query of the dashboard gives now, by their legends. */
async function plot({ expr, legendFormat = "" }) {
  const { result } = await ask(`query?query=${encodeURIComponent(expr.replaceAll("$__rate_interval", "5m"))}`);
  const legend = (labels) =>
    legendFormat.replaceAll(/{{(\w+)}}/g, (_, label) => labels[label] ?? assert.fail(`${expr} has no ${label}`));
  return Object.fromEntries(result.map(({ metric, value }) => [legend(metric), Number(value[1])]));
}

const shown = (title) => plot(panels.find((panel) => panel.title === title).targets[0]);
const stat = async (title) => (await shown(title))[""];

async function eventually(check) {
  for (const deadline = Date.now() + PATIENCE_MS; ; await sleep(500)) {
    try {
      return await check();
    } catch (failure) {
      if (Date.now() > deadline) throw failure;
    }
  }
}

const call = (token, path, body) =>
  fetch(home + path, {
    method: body ? "POST" : "GET",
    body: JSON.stringify(body),
    headers: { Authorization: `Bearer ${token}`, "Content-Type": "application/json" },
  });

test("every query of the dashboard gives numbers", async () => {
  const token = cluster.run("token", "server", "west", "--days=1").trim();
  await eventually(async () => assert.equal(await stat("Nodes not ready"), 0));
  let epoch = 1;
  await eventually(async () => {
    // A rate needs traffic between two scrapes.
    const { record } = await (await call(token, "v1/promote", { volume: "v", server: "west", epoch })).json();
    epoch = record.epoch;
    for (const { title, targets } of panels) {
      for (const target of targets)
        assert.ok(Object.values(await plot(target)).some(Number.isFinite), `${title}: ${target.expr}`);
    }
  });
  assert.ok((await shown("Promotes")).answered > 0);
  assert.ok((await shown("HTTP and gRPC requests"))["http ok"] > 0);
});

test("a sound cluster shows no trouble and raises no page, though a browser's token is bad", async () => {
  assert.equal((await call(cluster.token.replace(/.{4}$/, "AAAA"), "v1/status")).status, 401);
  await eventually(async () =>
    assert.equal((await plot({ expr: 'sum(tidepool_access_denied_total{reason="unknown_key"})' }))[""], 1),
  );
  const sinceMs = Date.now();
  await eventually(async () => {
    for (const { title } of panels.filter(({ type }) => type === "stat")) assert.equal(await stat(title), 0, title);
    for (const rule of (await ask("rules")).groups.flatMap((group) => group.rules)) {
      assert.ok(rule.health === "ok" && Date.parse(rule.lastEvaluation) > sinceMs, `${rule.name} ${rule.lastError}`);
      assert.ok(rule.labels.severity !== "page" || rule.state === "inactive", `${rule.name} is ${rule.state}`);
    }
  });
});

test("the dashboard and the alerts show a dead agent, and cells that lose their slack", async () => {
  const { total } = JSON.parse(cluster.run("status", "--json")).cells;
  await stop(agent);
  ["n4", "n5", "n6"].forEach((node) => cluster.kill(node));
  await eventually(async () => {
    assert.equal(await stat("Nodes not ready"), 3);
    assert.equal(await stat("Servers that could not fail over"), 1);
    assert.equal(await stat("Cells without slack"), total);
    assert.equal(await stat("Cells without a quorum"), 0);
    assert.equal((await shown("Nodes, as most judge them")).up, 4);
    const raised = (await ask("alerts")).alerts.map((alert) => alert.labels.alertname);
    for (const name of ["TidepoolAgentDown", "TidepoolCellsWithoutSlack"]) assert.ok(raised.includes(name), name);
  });
});
