// The scene of ../upgrade: an earlier version writes the data, and its nodes are replaced as the runbook says.
import assert from 'node:assert/strict';
import { readFileSync, readdirSync, writeFileSync } from 'node:fs';
import { setTimeout as sleep } from 'node:timers/promises';
import { javaCaller } from './callers.js';
import { root, tidepool, tidepoolOf, up } from './cluster.js';

const IDLE_VOLUMES = Array.from({ length: 3000 }, (_, index) => `idle-${index}`);
const MAX_WHAT_IFS = 120;

export async function start(work, old, manner) {
  const cluster = await up(old);
  const nodesFile = `${cluster.data}/nodes.csv`;
  const nodes = readFileSync(nodesFile, 'utf8').trim().split('\n').slice(1).map((line) => line.split(',')[0]);
  await writeIdleVolumes(work, old);

  async function oneAtATime(random) {
    for (const [index, node] of nodes.entries()) {
      await untilSafeToStop(node);
      await tidepool('down', '--node', node);
      await sleep(random.below(4000)); // Sometimes long enough for repair to begin.
      await up();
      if (index === 3) {
        await drainAndBack(root, nodes[0]);
        await drainAndBack(old, nodes.at(-1));
      }
    }
  }

  async function allAtOnce() {
    await tidepoolOf(old, 'down');
    await up();
  }

  return {
    api: cluster.api,
    nodesFile,
    clientCheckouts: [old, root],
    async disturb(random) {
      await drainAndBack(old, random.of(nodes));
      assertAllRun(old, cluster);
      await (manner === 'rolling' ? oneAtATime(random) : allAtOnce());
      assertAllRun(root, cluster);
      await drainAndBack(root, random.of(nodes));
      return [`${manner} upgrade`];
    },
    finish: readIdleVolumes,
  };
}

function assertAllRun(checkout, cluster) {
  for (const folder of readdirSync(cluster.data).filter((name) => name !== 'nodes.csv')) {
    const pid = Number(readFileSync(`${cluster.data}/${folder}/pid`, 'utf8'));
    assert(readFileSync(`/proc/${pid}/cmdline`, 'utf8').includes(`${checkout.replace(/\/$/, '')}/.tidepool/builds`));
  }
}

async function untilSafeToStop(node) {
  for (let tries = 0; tries < MAX_WHAT_IFS; tries++) {
    if (await tidepool('what-if', `node:${node}`).then(Boolean, () => false)) return;
    await sleep(1000);
  }
  throw new Error(`${node} never became safe to stop`);
}

/** Makes cells change their members, so that both versions drive swaps, and store what those leave behind. */
async function drainAndBack(checkout, node) {
  await tidepoolOf(checkout, 'drain', node);
  await tidepoolOf(checkout, 'undrain', node);
}

async function writeIdleVolumes(work, old) {
  writeFileSync(`${work}/idle.csv`, `volume,primary,secondary\n${IDLE_VOLUMES.map((v) => `${v},s1,s4\n`).join('')}`);
  await tidepoolOf(old, 'create', '--csv', `${work}/idle.csv`);
  const java = javaCaller(old);
  for (const volume of IDLE_VOLUMES) {
    assert.equal((await java({ op: 'promote', volume, server: 's4', epoch: 1 })).outcome, 'ok');
    assert.equal((await java({ op: 'put', volume, server: 's4', epoch: 2, key: 'k', value: volume })).outcome, 'ok');
  }
}

async function readIdleVolumes() {
  const java = javaCaller(root);
  for (const volume of IDLE_VOLUMES) {
    const { record, value } = await java({ op: 'get', volume, key: 'k' });
    assert.deepEqual({ record, value }, { record: { epoch: 2, primary: 's4', secondary: '' }, value: volume });
  }
  console.log(`${IDLE_VOLUMES.length} volumes that only the earlier version wrote were read back`);
}
