// The scene of ../upgrade: an earlier version writes the data, and its nodes and callers are replaced as the manual says.
import assert from "node:assert/strict";
import { mkdirSync, mkdtempSync, readFileSync, readdirSync, rmSync, writeFileSync } from "node:fs";
import { setTimeout as sleep } from "node:timers/promises";
import { prepareBarring } from "./barring.js";
import { agentCaller, javaCaller, replaceable } from "./callers.js";
import { answered } from "./judge.js";
import { root, tidepool, tidepoolOf, up as upWith } from "./cluster.js";

const IDLE_VOLUMES = Array.from({ length: 3000 }, (_, index) => `idle-${index}`);
const AGENTS = ["s1", "s2", "s3"];
const MAX_POLLS = 120;
const NODES_GOING_BACK = 4;
/** Longer than the level takes to rise after `upgrade finish`. */
const RISE_MS = 15_000;
/** Nodes remember an old caller for three minutes. */
const FINISH_POLLS = 300;
/** Short, since repair swaps the refilled seats within seconds. */
const REFILL_POLL_MS = 250;
/** Their agents are not running while the nodes are upgraded, so no node knows their release. */
const QUIET = ["s4", "s5", "s6", "stolen"];
const OVERLOOKED = "s5";

/** Nothing here is timed, and two dozen warm-ups would take most of the run. */
const up = (checkout) => upWith(checkout, "--no-rehearsal");

export async function start(work, old, manner) {
  const cluster = await up(old);
  const nodesFile = `${cluster.data}/nodes.csv`;
  const nodeRows = readFileSync(nodesFile, "utf8")
    .trim()
    .split("\n")
    .slice(1)
    .map((line) => line.trim().split(","));
  const nodes = nodeRows.map((row) => row[0]);
  await writeIdleVolumes(work, old);
  const agents = await startAgents(work, old, AGENTS);
  const java = await replaceable(startJava, old);
  const moveCallersTo = (checkout) =>
    Promise.all([java, ...Object.values(agents)].map((caller) => caller.moveTo(checkout)));
  const barAndRevoke = await prepareBarring(work, old, cluster.api);
  const failOverWhenOverlooked = await prepareOverlooked(work, old);
  let risenUs;

  async function restart(node, checkout, random) {
    await stop(node);
    await sleep(random.below(4000)); // Sometimes long enough for repair to begin.
    await up(checkout);
    assertKeptItsSeats(node);
  }

  const folderOf = (node) => `${cluster.data}/${readdirSync(cluster.data).find((name) => name.startsWith(`${node}.`))}`;

  /** Neither release may take what the other left for a copy, or for a damaged log. */
  function assertKeptItsSeats(node) {
    const log = readFileSync(`${folderOf(node)}/node.log`, "utf8");
    assert.match(log.match(/Node \S+ read .*/g).at(-1), /the log is whole/);
    assert.doesNotMatch(log, /was copied/);
  }

  async function oneAtATime(random) {
    for (const [index, node] of nodes.entries()) {
      await restart(node, root, random);
      if (index === 3) {
        await drainAndBack(root, nodes[0]);
        await drainAndBack(old, nodes.at(-1));
        await assertOld(nodes.slice(index + 1));
        await assertEitherReadsStatusFrom([nodes[0], nodes.at(-1)]);
        await barAndRevoke(old);
      }
    }
    await assertFinishIsRefused();
    await moveCallersTo(root);
    await sleep(RISE_MS);
    await moveCallersTo(old);
    await backAndForth(nodes.slice(0, NODES_GOING_BACK), random);
    await moveCallersTo(root);
    await tidepool("upgrade", "finish", "--force"); // The cold upgrade waits until it needs no force.
  }

  /** The Java client has the cluster file. A command has used the stolen credential, perhaps too long ago to be named. */
  async function assertFinishIsRefused() {
    const expected = ["a program with the cluster file", ...AGENTS.map((server) => `server ${server}`)];
    function assertNamed(callers) {
      const names = new Set(callers.map((name) => name.match(/(.*) at 127\./)[1]));
      names.delete("server stolen");
      assert.deepEqual([...names].sort(), expected);
    }
    const { upgrade } = await status();
    assert(upgrade.protocol < upgrade.latest_protocol);
    assertNamed(upgrade.old_callers);
    assertNamed([...(await metrics()).matchAll(/^tidepool_old_caller\{caller="(.*)"\} 1/gm)].map(([, name]) => name));
    await assert.rejects(tidepool("upgrade", "callers"), ({ code, stdout }) => {
      assertNamed(JSON.parse(stdout).old_callers);
      return code === 5;
    });
    await assert.rejects(tidepool("upgrade", "finish"), refusedFor(/Upgrade these callers.*server s1/));
  }

  async function metrics() {
    const headers = { authorization: `Bearer ${(await tidepool("token", "monitor", "upgrade")).token}` };
    const pages = cluster.api.map(async (api) => (await fetch(`http://${api}/metrics`, { headers })).text());
    return (await Promise.all(pages)).join("");
  }

  /** With the finish asked for while they are back, so that only their own answers keep the level down. */
  async function backAndForth(some, random) {
    for (const node of some) await restart(node, old, random);
    await assert.rejects(tidepool("upgrade", "finish", "--force"), { code: 5 });
    await sleep(RISE_MS);
    await assertOld(some);
    await tidepool("upgrade", "hold");
    for (const node of some) await restart(node, root, random);
  }

  async function assertOld(some) {
    const { upgrade } = await status();
    assert.deepEqual(upgrade.old_nodes, [...some].sort());
    assert(upgrade.protocol < upgrade.latest_protocol);
    const oldSeries = new RegExp(`^tidepool_node_version\\{node="(\\w+)",protocol="${upgrade.protocol}"`, "gm");
    await until(`the metrics name ${some} as old`, async () => {
      const series = (await metrics()).matchAll(oldSeries);
      return String([...series].map(([, node]) => node).sort()) === String(upgrade.old_nodes);
    });
  }

  async function assertEitherReadsStatusFrom(some) {
    for (const checkout of [old, root]) {
      for (const node of some) assert.equal((await status(checkout, "--from", node)).nodes.length, nodes.length);
    }
  }

  /** Once the level is on, the old program refuses its folder, and stops on an empty one. */
  async function tooLateToGoBack(node) {
    const folder = folderOf(node);
    await assert.rejects(tidepool("upgrade", "hold"), { code: 1 });
    await stop(node);
    await assert.rejects(up(old), ({ stdout, stderr }) => /newer Tidepool/.test(stdout + stderr));
    await up();
    assertKeptItsSeats(node);

    await stop(node);
    rmSync(folder, { recursive: true });
    await up(old).catch(() => {}); // It may answer once before it has the roster.
    await until(`${node} has stopped, and no cell counts on it`, async () => {
      const stopped = /the cluster is at protocol level/.test(readFileSync(`${folder}/node.log`, "utf8"));
      return stopped && (await statusOf(node)).condition === "DOWN" && (await status()).repair.cells_short === 0;
    });
    await up();
    // The revoked server's refusals, and the old callers, keep a whole cluster from being called healthy for minutes.
    await until("the cluster is whole", async () => {
      const { healthy, headline } = await status();
      return healthy || headline === "Every cell is whole, but callers are refused";
    });
  }

  /** Leaves cells with a member that has rejoined and one that is refilled. */
  async function rebootAndWipe(rebooted, wiped) {
    const pid = Number(readFileSync(`${folderOf(rebooted)}/pid`, "utf8"));
    const [mark] = readFileSync(`/proc/${pid}/maps`, "utf8").match(/\/dev\/shm\/tidepool-\S+/);
    for (const node of [rebooted, wiped]) await stop(node);
    rmSync(mark);
    rmSync(folderOf(wiped), { recursive: true });
    await up();
    const hasRefilled = () => readFileSync(`${folderOf(wiped)}/node.log`, "utf8").includes("has refilled");
    for (let polls = 0; !hasRefilled(); polls++) {
      assert.ok(polls < MAX_POLLS, `${wiped} has refilled no seat`);
      await sleep(REFILL_POLL_MS);
    }
  }

  async function allAtOnce() {
    await tidepoolOf(old, "down");
    await up();
    await sleep(RISE_MS);
    await assertFinishIsRefused();
    await moveCallersTo(root);
    await assert.rejects(tidepool("upgrade", "finish"), refusedFor(/No credential of these storage servers.*s4/));
    await startAgents(work, root, QUIET);
    await assert.rejects(tidepool("upgrade", "finish"), refusedFor(/two minutes: wiped\./));
    await assert.rejects(tidepool("bar", "wiped"), { code: 1 }); // It holds, and lists a volume with no other copy.
    const finishes = () =>
      tidepool("upgrade", "finish").then(Boolean, (refusal) => {
        assert(refusedFor(/Upgrade these callers/)(refusal), refusal);
        return false;
      });
    await until("the upgrade is finished", finishes, FINISH_POLLS);
  }

  return {
    api: cluster.api,
    nodesFile,
    javaClients: [java],
    agents,
    async disturb(random) {
      await drainAndBack(old, random.of(nodes));
      assertAllRun(old, cluster);
      await (manner === "rolling" ? oneAtATime(random) : allAtOnce());
      await until("the level has risen", async () => {
        const { upgrade } = await status();
        return upgrade.protocol === upgrade.latest_protocol;
      });
      risenUs = performance.now() * 1000;
      await barAndRevoke(root);
      await tooLateToGoBack(random.of(nodes));
      assertAllRun(root, cluster);
      await failOverWhenOverlooked(() => rebootAndWipe(nodes[1], nodes[2]));
      await drainAndBack(root, random.of(nodes));
      return [`${manner} upgrade`];
    },
    async finish(rows) {
      await readIdleVolumes();
      const early = rows.filter((row) => row.caller?.checkout === old && row.outcome === "ok");
      assert(
        early.some((row) => row.via === "agent" && row.request.op === "promote"),
        "old agents promote",
      );
      const late = rows.filter((row) => row.startUs > risenUs && row.outcome === "ok");
      assert(
        late.some((row) => row.via === "agent" && row.request.op === "promote"),
        "agents promote at the new level",
      );
      // A rolling upgrade always leaves a quorum, so whoever retries by itself must get an answer.
      const unanswered = rows.filter((row) => row.via !== "http+grpc" && !answered(row) && row.reason !== "forbidden");
      if (manner === "rolling") assert.deepEqual(unanswered.slice(0, 5), []);
    },
  };
}

function assertAllRun(checkout, cluster) {
  for (const folder of readdirSync(cluster.data).filter((name) => !["nodes.csv", ".lock"].includes(name))) {
    const pid = Number(readFileSync(`${cluster.data}/${folder}/pid`, "utf8"));
    assert(readFileSync(`/proc/${pid}/cmdline`, "utf8").includes(`${checkout.replace(/\/$/, "")}/.tidepool/builds`));
  }
}

const refusedFor =
  (reason) =>
  ({ code, stdout, stderr }) =>
    code === 1 && reason.test(stdout + stderr);

async function until(what, holds, polls = MAX_POLLS) {
  for (let tries = 0; tries < polls; tries++) {
    if (await holds()) return console.log(`${new Date().toISOString()} ${what}`);
    await sleep(1000);
  }
  throw new Error(`waited in vain until ${what}`);
}

async function stop(node) {
  await until(`${node} is safe to stop`, () => tidepool("what-if", `node:${node}`).then(Boolean, () => false));
  await tidepool("down", "--node", node);
}

/** An unhealthy cluster's report comes with a failure. */
const status = (checkout = root, ...args) =>
  tidepoolOf(checkout, "status", ...args).catch(({ stdout }) => JSON.parse(stdout));
const statusOf = async (name) => (await status()).nodes.find(({ node }) => node === name);

/** Makes cells change their members, so that both versions drive swaps, and store what those leave behind. */
async function drainAndBack(checkout, node) {
  await tidepoolOf(checkout, "drain", node);
  await tidepoolOf(checkout, "undrain", node);
}

async function writeIdleVolumes(work, old) {
  writeFileSync(`${work}/idle.csv`, `volume,primary,secondary\n${IDLE_VOLUMES.map((v) => `${v},s1,s4\n`).join("")}`);
  await tidepoolOf(old, "create", "--csv", `${work}/idle.csv`);
  const java = javaCaller(old);
  for (const volume of IDLE_VOLUMES) {
    assert.equal((await java({ op: "promote", volume, server: "s4", epoch: 1 })).outcome, "ok");
    assert.equal((await java({ op: "put", volume, server: "s4", epoch: 2, key: "k", value: volume })).outcome, "ok");
  }
  await java.end();
}

/** Returns a step in which an agent and a Java client of the earlier version are refused, and then fail over once upgraded. */
async function prepareOverlooked(work, old) {
  const volumes = Array.from({ length: 20 }, (_, index) => `late-${index}`);
  writeFileSync(
    `${work}/late.csv`,
    `volume,primary,secondary\n${volumes.map((v) => `${v},s1,${OVERLOOKED}\n`).join("")}`,
  );
  await tidepoolOf(old, "create", "--csv", `${work}/late.csv`);
  return async (trouble) => {
    const folder = `${work}/overlooked`;
    mkdirSync(folder);
    const { files } = await tidepool("credential", "issue", "server", OVERLOOKED, "--days=1", `--out=${folder}`);
    const agentOf = (checkout) => agentCaller(checkout, OVERLOOKED, files[OVERLOOKED], `${folder}/agent`);
    const refused = [agentOf(old), javaCaller(old)];
    await until("status names the overlooked agent", async () =>
      (await status()).upgrade.old_callers.some((name) => name.startsWith(`server ${OVERLOOKED} `)),
    );
    const promote = { op: "promote", volume: volumes[0], server: OVERLOOKED, epoch: 1 };
    for (const reply of await Promise.all(refused.map((caller) => caller(promote)))) assert(!answered(reply));
    await Promise.all(refused.map((caller) => caller.end()));
    assert.equal((await tidepool("read", volumes[0])).record.epoch, 1);

    const callers = [await answering(agentOf(root)), await startJava(root)];
    await trouble();
    for (const [index, volume] of volumes.entries()) {
      const { outcome, record } = await callers[index % 2]({ op: "promote", volume, server: OVERLOOKED, epoch: 1 });
      assert.deepEqual(
        { outcome, record },
        { outcome: "ok", record: { epoch: 2, primary: OVERLOOKED, secondary: "" } },
      );
    }
    console.log("an overlooked agent and Java client were refused, and failed over once they were upgraded");
  };
}

async function startAgents(work, checkout, servers) {
  const folder = mkdtempSync(`${work}/agents-`);
  const issue = ["credential", "issue", "server", ...servers, "--days=1", `--out=${folder}`];
  const { files } = await tidepoolOf(checkout, ...issue);
  const agents = servers.map(async (server) => {
    const start = (from) => answering(agentCaller(from, server, files[server], `${folder}/${server}`));
    return [server, await replaceable(start, checkout)];
  });
  return Object.fromEntries(await Promise.all(agents));
}

const startJava = (checkout) => answering(javaCaller(checkout));

async function answering(caller) {
  await until("a caller answers", async () => answered(await caller({ op: "read", volume: IDLE_VOLUMES[0] })));
  return caller;
}

async function readIdleVolumes() {
  const java = javaCaller(root);
  for (const volume of IDLE_VOLUMES) {
    const { record, value } = await java({ op: "get", volume, key: "k" });
    assert.deepEqual({ record, value }, { record: { epoch: 2, primary: "s4", secondary: "" }, value: volume });
  }
  console.log(`${IDLE_VOLUMES.length} volumes that only the earlier version wrote were read back`);
}
