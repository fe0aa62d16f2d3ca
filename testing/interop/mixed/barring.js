// Part of ../upgrade: a bar and a revocation hold on nodes of both releases, and after the level has risen.
import assert from "node:assert/strict";
import { writeFileSync } from "node:fs";
import { tidepool, tidepoolOf } from "./cluster.js";

const REFUSED = { code: 1 };

/** The earlier version gives `wiped` two volumes, one with no other copy, and `stolen` a credential and a token. */
export async function prepareBarring(work, old, apis) {
  writeFileSync(`${work}/more.csv`, "server,zone,rack\nwiped,z1,r1\nstolen,z1,r2\n");
  await tidepoolOf(old, "add-servers", `${work}/more.csv`);
  await tidepoolOf(old, "create", "paired", "wiped", "s2");
  await tidepoolOf(old, "create", "sole", "wiped");
  const { files } = await tidepoolOf(old, "credential", "issue", "server", "stolen", "--days=1", `--out=${work}`);
  const { token } = await tidepoolOf(old, "token", "server", "stolen", "--days=1");
  const readByCredential = (checkout) => tidepoolOf(checkout, "read", "paired", `--cluster=${files.stolen}`);
  await readByCredential(old);

  async function nodesTakingTheToken() {
    const options = { headers: { authorization: `Bearer ${token}` } };
    const replies = await Promise.all(apis.map((api) => fetch(`http://${api}/v1/whoami`, options)));
    return replies.filter((reply) => reply.status !== 401).length;
  }

  async function assertShutOut(checkout) {
    await assert.rejects(readByCredential(checkout), ({ stdout, stderr }) => /revoked/i.test(stdout + stderr));
    for (const volume of ["paired", "sole"]) {
      const { record } = await tidepoolOf(checkout, "read", volume);
      const epoch = `--epoch=${record.epoch}`;
      await assert.rejects(tidepoolOf(checkout, "promote", volume, "--server=wiped", epoch), REFUSED);
      await assert.rejects(
        tidepoolOf(checkout, "attach", volume, "wiped", `--server=${record.primary}`, epoch),
        REFUSED,
      );
    }
  }

  /** The checkout is that of the callers at the time. */
  return async function barAndRevoke(checkout) {
    await assert.rejects(tidepool("bar", "wiped"), REFUSED); // It holds, and lists the volume with no other copy.
    await tidepool("credential", "revoke", "server", "stolen");
    await assertShutOut(checkout);
    assert.equal(await nodesTakingTheToken(), 0);
  };
}
