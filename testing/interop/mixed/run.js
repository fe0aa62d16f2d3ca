// Run by ../faults, ../chaos and ../upgrade.
// The seed decides the faults and each caller's choices, but not how they interleave.
import { createHash, randomUUID } from "node:crypto";
import { copyFileSync, writeFileSync } from "node:fs";
import { setTimeout as sleep } from "node:timers/promises";
import { grpcCaller, httpCaller, javaCaller, newRequestKey } from "./callers.js";
import { root, tidepool } from "./cluster.js";
import { answered, findings } from "./judge.js";

const [work, seconds, seed, sceneName = "cluster", ...sceneArgs] = process.argv.slice(2);
const VOLUMES = ["w1", "w2", "w3", "w4", "w5", "w6"];
/** Deleted and created again and again. They start with no volume, so volumes.csv does not list them. */
const REUSED_NAMES = ["r1", "r2"];
const SERVERS = ["s1", "s2", "s3", "s4", "s5", "s6"];
const KEYS = ["a", "b"];
const TWINS = { key: "left", twin: "right" };
const CALLERS = 24;
const REUSERS = 4;
const GIVE_UP_US = 20e6;
/** The short ones abandon a try while it is under way, so that it races with its own retry. */
const WAITS_MS = [3, 10, 1000, 1000, 1000];
const WRITES = ["promote", "attach", "put", "cas", "create", "delete"];
const FINAL_REASONS = ["forgotten", "no_such_volume"];

const nowUs = () => Math.round(performance.now() * 1000);

function randomFor(name) {
  let draws = 0;
  const below = (bound) => createHash("md5").update(`${seed} ${name} ${draws++}`).digest().readUInt32BE() % bound;
  return { below, of: (choices) => choices[below(choices.length)] };
}

const cluster = await (await import(`./${sceneName}.js`)).start(work, ...sceneArgs);
const bearer = `Bearer ${(await tidepool("token", "operator", "faults")).token}`;
const gateways = cluster.api.flatMap((address) => [httpCaller, grpcCaller].map((caller) => caller(address, bearer)));
const javaClients = cluster.javaClients ?? [javaCaller(root)];
const rows = [];
const seen = new Map(
  [...VOLUMES, ...REUSED_NAMES].map((volume) => [volume, { record: { epoch: 1, primary: "s1", secondary: "s2" } }]),
);

/** Mostly what a storage server would ask, by the last answer to arrive, which may be stale. */
function nextRequest(random) {
  const volume = random.of(VOLUMES);
  const key = random.of(KEYS);
  const { record, [key]: expected = "" } = seen.get(volume);
  const claim = { volume, server: record.primary, epoch: Math.max(1, record.epoch - random.of([0, 0, 0, 0, 1])) };
  const value = randomUUID();
  return random.of([
    { op: "promote", ...claim, server: random.of([record.primary, record.secondary || "s1"]) },
    { op: "attach", ...claim, secondary: random.of(SERVERS.filter((server) => server !== record.primary)) },
    { op: "check", ...claim },
    { op: "put", ...claim, key, value },
    { op: "cas", volume, key, expected, value },
    { op: "get", volume, key },
    { op: "read", volume },
    { op: "cas", volume, ...TWINS, expected: seen.get(volume)[TWINS.key] ?? "", value },
    { op: "get", volume, ...TWINS },
  ]);
}

/** Rival creators name different primaries, so two winners would show as two records for one epoch. */
function nextReuse(random) {
  const volume = random.of(REUSED_NAMES);
  const { record } = seen.get(volume);
  return random.of([
    { op: "create", volume, primary: random.of(SERVERS.slice(1)), ...random.of([{}, { secondary: SERVERS[0] }]) },
    { op: "delete", volume },
    { op: "promote", volume, server: random.of([record.primary, SERVERS[0]]), epoch: record.epoch },
    { op: "read", volume },
  ]);
}

/** Each try goes to any node over either interface. Some answered writes are sent once more, a little later. */
async function throughGateways(request, random) {
  const requestKey = WRITES.includes(request.op) && newRequestKey();
  const giveUpUs = nowUs() + GIVE_UP_US;
  let reply;
  let inDoubt = false;
  let attempts = 0;
  do {
    if (attempts++ > 0) await sleep(Math.min(attempts * attempts, 200));
    reply = await random.of(gateways)(request, requestKey, random.of(WAITS_MS));
    inDoubt ||= requestKey && reply.outcome === "unknown";
  } while (!answered(reply) && !FINAL_REASONS.includes(reply.reason) && nowUs() < giveUpUs);
  const ending = { ...reply, attempts, endUs: nowUs() };
  // With a key, "no such volume" holds for the earlier tries too.
  if (reply.reason === "no_such_volume" && reply.outcome === "not_applied") return ending;
  if (!answered(reply)) return { ...ending, outcome: inDoubt ? "unknown" : "not_applied" };
  if (requestKey && VOLUMES.includes(request.volume) && random.below(4) === 0) {
    await sleep(random.below(300));
    const sent = { request, startUs: nowUs() };
    ending.repeat = { ...(await random.of(gateways)(request, requestKey, 1000)), ...sent, endUs: nowUs() };
  }
  return ending;
}

/** An agent speaks only for its own server, and cannot create or delete. */
const agentFor = ({ volume, server }) => VOLUMES.includes(volume) && cluster.agents?.[server];

async function perform(request, via, random) {
  const startUs = nowUs();
  const retrying = via === "java" ? random.of(javaClients) : via === "agent" && agentFor(request);
  const ending = retrying
    ? { ...(await retrying(request)), attempts: 1, endUs: nowUs() }
    : await throughGateways(request, random);
  const row = { request, via, startUs, ...ending };
  rows.push(row);
  if (answered(row) && row.record && !row.repeat) {
    const known = seen.get(request.volume);
    known.record = row.record;
    if (row.outcome === "ok" && request.key) known[request.key] = request.value ?? row.value;
  }
  return row;
}

async function keepCalling(index, stop) {
  const random = randomFor(index);
  while (!stop.aborted) {
    const request = index < CALLERS ? nextRequest(random) : nextReuse(random);
    await perform(
      request,
      index % 4 === 0 ? "java" : index % 4 === 1 && agentFor(request) ? "agent" : "http+grpc",
      random,
    );
    await sleep(random.below(20));
  }
}

function writeCsv(name, header, lines) {
  writeFileSync(`${work}/${name}.csv`, `${[header, ...lines].join("\n")}\n`);
}

function writeForVerify() {
  copyFileSync(cluster.nodesFile, `${work}/nodes.csv`);
  writeCsv(
    "servers",
    "server,zone,rack",
    SERVERS.map((server) => [server, "z1", "r1"]),
  );
  writeCsv(
    "volumes",
    "volume,primary,secondary",
    VOLUMES.map((volume) => [volume, "s1", "s2"]),
  );
  writeCsv("events", "at_ms,action,target,server,epoch,key,expect,value", []);
  writeCsv(
    "history",
    "op,volume,server,epoch,key,expect,value,due_us,start_us,end_us,outcome," +
      "got_epoch,got_primary,got_secondary,got_value,attempts,redirects,hints",
    rows.map(
      ({
        request: { op, volume, primary = "s1", server = primary, epoch, key, expected, value, secondary },
        record,
        ...row
      }) => [
        ...[op, volume, server, epoch, key, expected, value ?? secondary, row.startUs, row.startUs, row.endUs],
        row.outcome !== "not_applied" ? row.outcome : row.reason === "no_such_volume" ? "refused" : "failed",
        ...[record?.epoch, record?.primary, record?.secondary, op === "get" ? row.value : "", row.attempts, 0, 0],
      ],
    ),
  );
}

function tally(names) {
  const counts = {};
  for (const name of names.sort()) counts[name] = (counts[name] ?? 0) + 1;
  return counts;
}

for (const volume of VOLUMES) await tidepool("create", volume, "s1", "s2");
const calm = new AbortController();
const [faults] = await Promise.all([
  cluster.disturb(randomFor("faults"), AbortSignal.timeout(seconds * 1000)).finally(() => calm.abort()),
  ...Array.from({ length: CALLERS + REUSERS }, (_, index) => keepCalling(index, calm.signal)),
]);

const problems = [];
for (const volume of VOLUMES) {
  for (const [key, via] of [...KEYS, TWINS.key].flatMap((key) => [
    [key, "java"],
    [key, "http+grpc"],
  ])) {
    const row = await perform({ op: "get", volume, key }, via, randomFor(volume + key));
    if (!answered(row)) problems.push(["no answer after the faults had ended", row]);
  }
}
writeForVerify();
await cluster.finish?.(rows.filter((row) => VOLUMES.includes(row.request.volume)));
problems.push(...findings(rows));

console.log(`seed ${seed}: ${rows.length} operations; faults: ${faults.join(", ")}`);
console.log(tally(rows.map((row) => `${row.via} ${row.outcome} ${answered(row) ? "" : row.reason}`.trim())));
console.log(
  "granted:",
  tally(rows.filter((row) => row.outcome === "ok").map(({ request }) => (request.twin ? "transact" : request.op))),
);
console.log(
  `keyed writes that were retried: ${rows.filter((row) => WRITES.includes(row.request.op) && row.attempts > 1).length}`,
);
console.log("repeats of answered writes:", tally(rows.filter((row) => row.repeat).map((row) => row.repeat.outcome)));
console.log("findings:", tally(problems.map(([what, row]) => `${what} (${row.request.op} ${row.outcome})`)));
problems.slice(0, 5).forEach((problem) => console.log(JSON.stringify(problem)));
process.exit(problems.length > 0 ? 1 : 0);
