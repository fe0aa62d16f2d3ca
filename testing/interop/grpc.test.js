// Run by ./check, with a client made from the file that the nodes serve.
import assert from "node:assert/strict";
import { randomUUID } from "node:crypto";
import { readFileSync } from "node:fs";
import { after, test } from "node:test";
import grpc from "@grpc/grpc-js";
import protoLoader from "@grpc/proto-loader";

const { PROTO, PLAIN, SECURE, TIDEPOOL_CLUSTER, OPERATOR_TOKEN, WEST_TOKEN, TENANT_TOKEN, MAJORITY_PIDS } = process.env;
const { Tidepool } = grpc.loadPackageDefinition(
  protoLoader.loadSync(PROTO, { longs: Number, enums: String, defaults: true }),
).tidepool.v1;
const plain = new Tidepool(PLAIN, grpc.credentials.createInsecure());
const secure = new Tidepool(SECURE, grpc.credentials.createSsl(readFileSync(`${TIDEPOOL_CLUSTER}.crt`)));
after(() => [plain, secure].forEach((client) => client.close()));

const volume = "grpc/卷 %2F";
const key = Buffer.from([0, 255]);
const none = Buffer.alloc(0);
const newKey = () => `${(Date.now() / 1000).toFixed(3)}-${randomUUID()}`;

function call(client, method, request, { token = OPERATOR_TOKEN, requestKey = newKey(), waitMs = 30_000 } = {}) {
  const metadata = new grpc.Metadata();
  if (requestKey) metadata.set("idempotency-key", requestKey);
  if (token) metadata.set("authorization", `Bearer ${token}`);
  return new Promise((resolve, reject) =>
    client[method]({ volume, ...request }, metadata, { deadline: Date.now() + waitMs }, (error, reply) =>
      error ? reject(error) : resolve(reply),
    ),
  );
}

async function fails(promise, status, outcome) {
  const error = await promise.then(assert.fail, (failure) => failure);
  assert.deepEqual([grpc.status[error.code], ...error.metadata.get("tidepool-outcome")], [status, outcome]);
  return error;
}

test("an operator creates a volume over TLS", async () => {
  const request = { primary: "east", secondary: "west" };
  for (const client of [secure, plain]) {
    await fails(call(client, "Create", request, { token: null }), "UNAUTHENTICATED", "not_applied");
  }
  await fails(call(secure, "Create", request, { token: WEST_TOKEN }), "PERMISSION_DENIED", "not_applied");
  assert.equal((await call(secure, "Create", request)).record.epoch, 1);
  await fails(call(plain, "Create", request), "ALREADY_EXISTS", "refused");
});

test("keys hold any bytes, and a retry is not applied again", async () => {
  const large = Buffer.alloc(8000, 0xfe);
  const first = { key, expected: none, value: key };
  const requestKey = newKey();
  await call(plain, "Cas", first, { requestKey });
  await call(plain, "Put", { server: "east", epoch: 1, key, value: large });
  assert.equal((await call(plain, "Cas", first, { requestKey })).outcome, "OK");
  assert.deepEqual((await call(plain, "Get", { key })).values, [large]);

  const refused = await call(plain, "Transact", { expect: [{ key, value: key }], reads: [key], writes: [{ key }] });
  assert.deepEqual([refused.outcome, refused.values], ["REFUSED", [large]]);
});

test("the feed begins with a gap, and then shows the volume", async () => {
  const first = await call(secure, "Changes", {});
  assert.equal(first.gap, true);
  await call(secure, "Create", { volume: "grpc/fed", primary: "east" });
  let page = first;
  while (!page.changes.some((change) => change.volume === "grpc/fed" && change.record.primary === "east")) {
    page = await call(secure, "Changes", { after: page.next });
  }
  await call(secure, "Delete", { volume: "grpc/fed" });
  await fails(call(secure, "Changes", { after: first.next.slice(1) }), "INVALID_ARGUMENT", "not_applied");
  await fails(call(secure, "Changes", {}, { token: WEST_TOKEN }), "PERMISSION_DENIED", "not_applied");
  await fails(call(secure, "Changes", {}, { token: TENANT_TOKEN }), "PERMISSION_DENIED", "not_applied");
});

test("the secondary takes over, and the old primary is told who did", async () => {
  const west = { token: WEST_TOKEN };
  assert.equal((await call(secure, "Promote", { server: "west", epoch: 1 }, west)).record.epoch, 2);
  const mistyped = call(secure, "Attach", { server: "west", epoch: 2, secondary: "sapre" }, west);
  assert.equal(
    (await fails(mistyped, "UNAVAILABLE", "not_applied")).metadata.get("tidepool-reason")[0],
    "no_such_server",
  );
  await call(secure, "Attach", { server: "west", epoch: 2, secondary: "spare" }, west);
  const error = await fails(call(plain, "Check", { server: "east", epoch: 1 }), "FAILED_PRECONDITION", "refused");
  const { record } = Tidepool.service.Check.responseDeserialize(error.metadata.get("tidepool-reply-bin")[0]);
  assert.deepEqual([record.epoch, record.primary, record.secondary], [3, "west", "spare"]);
});

test("each promote of one call gets its own reply", async () => {
  const promotes = [{ volume: "absent", server: "west", epoch: 1 }, { volume, server: "west", epoch: 1 }, { volume }];
  for (let i = 0; i < 20; i++) {
    const { record } = await call(plain, "Create", { volume: `many-${i}`, primary: "east", secondary: "west" });
    promotes.push({ volume: `many-${i}`, server: "west", epoch: record.epoch });
  }
  const metadata = new grpc.Metadata();
  metadata.set("authorization", `Bearer ${WEST_TOKEN}`);
  const replies = await secure.PromoteAll({ promotes }, metadata, { deadline: Date.now() + 30_000 }).toArray();
  assert.deepEqual(
    replies.sort((a, b) => a.index - b.index).map((reply) => reply.reason ?? `${reply.outcome} ${reply.volume}`),
    ["no_such_volume", "condition_failed", "bad_input", ...promotes.slice(3).map((each) => `OK ${each.volume}`)],
  );
});

test("a tenant lists and watches only its own keys", async () => {
  const tenant = { token: TENANT_TOKEN };
  const own = { volume: "acme/1", prefix: Buffer.from("b") };
  const { keys, version } = await call(secure, "ListKeys", own, tenant);
  assert.deepEqual(keys, [{ key: Buffer.from("b"), value: Buffer.from("2") }]);
  const news = call(secure, "WatchKeys", { ...own, version }, tenant);
  await call(plain, "Cas", { volume: "acme/1", key, expected: none, value: key });
  await call(plain, "Cas", { volume: "acme/1", key: Buffer.from("b"), expected: Buffer.from("2"), value: none });
  assert.deepEqual((await news).keys, []);
  await fails(call(secure, "ListKeys", { volume: "zeta/1" }, tenant), "PERMISSION_DENIED", "not_applied");
});

test("bad input is explained", async () => {
  const error = await fails(call(plain, "Promote", { server: "west" }), "INVALID_ARGUMENT", "not_applied");
  assert.match(error.details, /the epoch must be from 1/);
  await fails(call(plain, "Get", { key: Buffer.alloc(1 << 20) }), "RESOURCE_EXHAUSTED", "not_applied");
});

test("a deleted volume is not found", async () => {
  await call(plain, "Create", { volume: "brief", primary: "east" });
  await call(plain, "Delete", { volume: "brief" });
  await fails(call(plain, "Read", { volume: "brief" }), "NOT_FOUND", "not_applied");
});

test("its name is used again only with a key, and a promote takes any key", async () => {
  const again = { volume: "brief", primary: "east" };
  await fails(call(plain, "Create", again, { requestKey: null }), "INVALID_ARGUMENT", "not_applied");
  let { epoch } = (await call(plain, "Create", again)).record;
  for (const requestKey of ["8e03978e-40d5-43e8-bc93-6894a57f9324", '"quoted"', "any text"]) {
    const { record } = await call(plain, "Promote", { volume: "brief", server: "east", epoch }, { requestKey });
    assert.equal(record.epoch, ++epoch);
  }
});

test("without a majority, not applied, unknown and overloaded stay apart", async () => {
  MAJORITY_PIDS.split(" ").forEach((pid) => process.kill(Number(pid), "SIGKILL"));
  const brief = { waitMs: 5000 };
  await Promise.all([
    fails(call(plain, "Read", {}, brief), "UNAVAILABLE", "not_applied"),
    fails(call(plain, "Put", { server: "west", epoch: 3, key, value: key }, brief), "DEADLINE_EXCEEDED", "unknown"),
  ]);

  const reads = Array.from({ length: 65 }, () => call(secure, "Read", {}, { token: WEST_TOKEN, ...brief }));
  const error = await fails(Promise.race(reads), "RESOURCE_EXHAUSTED", "not_applied");
  assert.ok(Number(error.metadata.get("grpc-retry-pushback-ms")[0]) > 0);
});
