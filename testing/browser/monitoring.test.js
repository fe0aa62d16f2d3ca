import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { readFileSync } from "node:fs";
import { after, afterEach, before, test } from "node:test";
import { Cluster, openBrowser } from "./harness.js";

const MARKUP = "<img src=x onerror=alert(1)>";
const VOLUME = `${MARKUP} & ünï/?#+`;
const PATIENCE_MS = 60_000;

const cluster = new Cluster();
let browser, home;
const troubles = [];

before(async () => {
  const racks = ["r0", "r1", MARKUP];
  cluster.start(
    Array.from({ length: 9 }, (_, n) => [`n${n}`, "z", racks[n % 3], `m${n}`]),
    [
      ["east", "z", "r0"],
      ["west", "z", MARKUP],
    ],
  );
  cluster.run("create", VOLUME, "east", "west");
  home = cluster.urls.get("n0");
  browser = await openBrowser();
});

afterEach(async () => {
  await Promise.all(browser.contexts().map((context) => context.close()));
  assert.deepEqual(troubles.splice(0), []);
});

after(async () => {
  await browser?.close();
  cluster.close();
});

/** Any script error, dialog, breach of the content policy or request to another origin fails the test. */
async function open(prepare = async () => {}, url = home, token = cluster.token) {
  const page = await browser.newPage({ viewport: { width: 1320, height: 900 } });
  page.setDefaultTimeout(PATIENCE_MS);
  page.on("pageerror", (error) => troubles.push(error.message));
  page.on("dialog", () => troubles.push("a dialog opened"));
  page.on("console", (message) => /Content Security|Trusted/.test(message.text()) && troubles.push(message.text()));
  page.on("request", (request) => request.url().startsWith(url) || troubles.push(request.url()));
  await prepare(page);
  await page.goto(token === null ? url : `${url}#token=${token}`);
  return page;
}

async function lookUp(page, volume) {
  await page.getByLabel("Volume").fill(volume);
  await page.getByRole("button", { name: "Look up" }).click();
}

const get = (path) => fetch(home + path, { headers: { Authorization: `Bearer ${cluster.token}` } });
const membersOfVolume = () => JSON.parse(cluster.run("explain", VOLUME, "--json")).members.map((member) => member.node);
const keep = (page, name) =>
  process.env.SCREENSHOTS && page.screenshot({ path: `${process.env.SCREENSHOTS}/${name}.png`, fullPage: true });
const overflows = (page) => page.evaluate(() => document.documentElement.scrollWidth > innerWidth);

test("the page shows the fleet and a volume, and names stay text", async () => {
  const page = await open();
  await page.getByText("All is well").waitFor();
  assert.equal(page.url(), home, "the token has left the address bar");
  assert.equal(await page.locator("#fleet .mark.up").count(), 9);
  await page.getByRole("button", { name: `Rack ${MARKUP}` }).click();
  assert.deepEqual(await page.locator("#rack td:first-child").allTextContents(), ["n2", "n5", "n8"]);

  await lookUp(page, VOLUME);
  await page.getByText(`${VOLUME}: can commit`).waitFor();
  assert.equal(await page.locator("#explanation .mark.voting").count(), 7);
  assert.equal(await page.locator("main img").count(), 0);
  await keep(page, "healthy");

  await page.setViewportSize({ width: 375, height: 700 });
  assert.equal(await overflows(page), false);
  cluster.run("create", "promoted", "east", "west");
  cluster.run("promote", "promoted", "--server=west", "--epoch=1");
  await lookUp(page, "promoted");
  await page.getByText("· epoch 2 · primary west").waitFor();
  const hidden = (cells) =>
    cells.filter((cell) => cell.getBoundingClientRect().right > innerWidth).map((cell) => cell.textContent);
  assert.deepEqual(await page.locator("td").evaluateAll(hidden), []);
  await keep(page, "phone");
  cluster.run("delete", "promoted");
  await lookUp(page, "absent");
  await page.getByText("There is no volume of this name").waitFor();
  await lookUp(page, "x".repeat(200));
  await page.getByText("must be 1 to 128 bytes").waitFor();
});

test("the last storm is drawn from the failovers that the nodes have noted", async () => {
  const page = await open();
  await page.getByText(/^1 failover from .* Still with one copy: 0/).waitFor();
  assert.equal(await page.locator("#storm .column").count(), 120);
  await keep(page, "storm");
});

test("promtool accepts the metrics, and they hold all that the rules and the manual name", async () => {
  for (const probe of ["healthz", "readyz"]) assert.equal((await fetch(home + probe)).status, 200);
  const metrics = await (await get("metrics")).text();
  execFileSync("promtool", ["check", "metrics"], { input: metrics });
  assert.match(
    metrics,
    /^tidepool_requests_total\{method="health.ping",outcome="served",priority="heartbeat"\} [1-9]/m,
  );
  assert.match(metrics, /^tidepool_sync_seconds_count [1-9]/m);
  for (const file of ["../../deploy/alerts.yml", "../../docs/monitoring.md"]) {
    for (const [name] of readFileSync(new URL(file, import.meta.url), "utf8").matchAll(/tidepool_(?!agent_)\w+/g)) {
      // It has a series only beside a caller of an earlier release, so the upgrade's test looks for it.
      if (name === "tidepool_old_caller") continue;
      assert.match(metrics, new RegExp(`^(# TYPE )?${name}[ {]`, "m"), `${file} names ${name}`);
    }
  }
});

test("the page asks for a token if its link brings none, and then sends it", async () => {
  const page = await open(undefined, home, null);
  await page.getByLabel("This node needs a token").waitFor();
  assert.equal(await page.locator(".bad:visible, .notice:visible").count(), 0, "a first visit is no fault");
  assert.equal(await page.title(), "Tidepool");
  await keep(page, "first-visit");
  await page.getByLabel("This node needs a token").fill("wrong");
  await page.getByRole("button", { name: "Use token" }).click();
  await page.getByText("this is not a token").waitFor();
  await assert.rejects(page.waitForRequest("**/v1/status", { timeout: 3_000 }), "a refused token is not sent again");
  await page.getByLabel("This node needs a token").fill(cluster.token);
  await page.getByRole("button", { name: "Use token" }).click();
  await page.getByText("All is well").waitFor();
  assert.equal(await page.locator("#sign-in").isVisible(), false);
});

test("lost cells are in the headline, with the command that recovers them", async () => {
  const json = await (await get("v1/status")).json();
  json.headline = "3 cells cannot commit, 2 lost";
  json.advice = [{ level: "URGENT", title: MARKUP, text: `\`${MARKUP}\``, command: "tidepool recover catalog" }];
  const page = await open((page) => page.route("**/v1/status", (route) => route.fulfill({ json })));
  await page.getByText("3 cells cannot commit, 2 lost").waitFor();
  await page.getByText("tidepool recover catalog").waitFor();
  assert.equal(await page.locator("main img").count(), 0);
});

test("with repair stopped, not all is well", async () => {
  const page = await open();
  cluster.run("repair", "stop");
  await page.getByText("tidepool repair start").waitFor();
  assert.doesNotMatch(await page.title(), /All is well/);
  cluster.run("repair", "start");
  await page.getByText("All is well").waitFor();
});

test("neither the page nor the title of a hung node says that all is well", async () => {
  const page = await open();
  await page.getByText("All is well").waitFor();
  cluster.kill("n0", "SIGSTOP");
  try {
    await page.getByText("This node gives no status").waitFor();
    assert.equal(await page.title(), "No current status · Tidepool");
    assert.equal(await page.getByText("All is well").count(), 0);
  } finally {
    cluster.kill("n0", "SIGCONT");
  }
  await page.getByText("All is well").waitFor();
});

test("an old survey is shown with its own time, and not as current", async () => {
  const json = await (await get("v1/status")).json();
  assert.ok(Math.abs(Date.now() - json.surveyed_at_ms) < PATIENCE_MS);
  const page = await open(async (page) => {
    await page.clock.setFixedTime(new Date(2030, 0, 1, 12, 0, 40));
    await page.route("**/v1/status", (route) => route.fulfill({ json, headers: { Age: "30" } }));
  });
  await page.getByText("out of date: it is from 12:00:10").waitFor();
  assert.equal(await page.title(), "No current status · Tidepool");
});

test("a survey that waits for other nodes is not blamed on this one", async () => {
  const page = await open((page) => page.route("**/v1/status", () => {}));
  await page.getByText("This node is up, but its survey is waiting for others").waitFor();
  assert.equal(await page.locator(".bad:visible").count(), 0);
});

test("the answer to a slow look-up is shown, unless another volume was asked for since", async () => {
  const held = [];
  const page = await open((page) => page.route("**/v1/explain?*", (route) => held.push(route)));
  await lookUp(page, "absent");
  await lookUp(page, VOLUME);
  await page.waitForTimeout(3_000); // Longer than the page waits between two looks.
  await held[1].continue();
  await page.getByText(`${VOLUME}: can commit`).waitFor();
  await Promise.all([page.waitForResponse("**/*=absent"), held[0].continue()]);
  await page.waitForResponse("**/v1/status");
  assert.equal(await page.getByText(`${VOLUME}: can commit`).count(), 1);
});

test("a proxy's error page is not shown as a browser's error", async () => {
  const page = await open((page) =>
    page.route("**/v1/status", (route) => route.fulfill({ status: 502, body: "<h1>" })),
  );
  await page.getByText("its answer, with HTTP status 502, cannot be read").waitFor();
});

test("3,000 nodes fit about two screens, and a refresh keeps the focus", async (t) => {
  const report = await (await get("v1/status")).json();
  const nodes = Array.from({ length: 3_000 }, (_, n) => {
    const rack = Math.floor(n / 50);
    const condition = rack === 27 ? "HELD" : n === 2_345 ? "DISK_FAULT" : "UP";
    return {
      ...report.nodes[0],
      node: `n${n}`,
      zone: `z${Math.floor(rack / 20)}`,
      rack: `r${rack}`,
      condition,
      seats: rack === 27 ? null : 4_667,
    };
  });
  const cells = { total: 2_000_000, volumes: 1_999_000, can_lose: [0, 66_000, 100_000, 1_834_000], without_quorum: 0 };
  const repair = { ...report.repair, cells_short: 166_000, held_racks: ["r27"] };
  const json = { ...report, healthy: false, headline: "Degraded", nodes, cells, repair };
  const page = await open((page) => page.route("**/v1/status", (route) => route.fulfill({ json })));
  await page.getByText("2,950 of 3,000 nodes answer").waitFor();
  assert.equal(await page.locator("#fleet .mark").count(), 3_000);
  assert.ok((await page.evaluate(() => document.body.scrollHeight)) < 2_000);
  assert.equal(await overflows(page), false);
  await keep(page, "3000-nodes");

  await page.getByRole("button", { name: "Rack r27: 0 of 50 up" }).click();
  assert.equal(await page.locator("#rack tbody .held").count(), 50);
  nodes[0].condition = "DOWN";
  await page.locator("#fleet .mark.down").waitFor();
  assert.equal(await page.evaluate(() => document.activeElement.value), "z1/r27");

  const redrawMs = await page.evaluate(async (nodes) => {
    const { showFleet } = await import("./page/fleet.js");
    const start = performance.now();
    showFleet(nodes.slice(1));
    document.body.getBoundingClientRect();
    return performance.now() - start;
  }, nodes);
  t.diagnostic(`a whole redraw, with layout, took ${Math.round(redrawMs)} ms`);
});

test("a death is seen, repaired and logged", async () => {
  const page = await open();
  await page.getByText("All is well").waitFor();
  const victim = membersOfVolume().find((node) => node !== "n0");
  cluster.kill(victim);
  await page.locator("#fleet .mark.down").waitFor();
  await page.getByText(`No answer from 1 of 9 nodes: ${victim}`).waitFor();
  await page.getByText(/^([\d,]+) of \1 cells have all 7 members/).waitFor();
  assert.match(cluster.log("n0"), new RegExp(`Down, and given up: ${victim} `));
  cluster.urls.delete(victim);
  const logs = () => [...cluster.urls.keys()].map((node) => cluster.log(node)).join("");
  for (
    const deadline = Date.now() + PATIENCE_MS;
    !logs().includes("Repair has ended");
    await page.waitForTimeout(200)
  ) {
    assert.ok(Date.now() < deadline, logs());
  }
});

test("the page works without a quorum, and says so when its own node dies", async () => {
  const page = await open();
  const member = membersOfVolume().find((node) => node !== "n0");
  await lookUp(page, VOLUME);
  await page.getByText(`${VOLUME}: can commit`).waitFor();
  [...cluster.urls.keys()].filter((node) => node !== "n0" && node !== member).forEach((node) => cluster.kill(node));
  await page.getByRole("heading", { name: /cells? cannot commit/ }).waitFor();
  await page.getByText("Cells without a quorum wait for").waitFor();
  await page.getByText(`${VOLUME}: cannot commit`).waitFor();
  await keep(page, "no-quorum");
  cluster.kill("n0");
  await page
    .getByText("it cannot be reached. Any other node serves this page too. What is shown is out of date")
    .waitFor();
  assert.equal(await page.title(), "No current status · Tidepool");
});
