#!/usr/bin/env bash
# A storage server keeps a bitmap of 8,000 bytes, mostly zeros, in each of 80 volumes, and changes it with `cas` through
# its agent, as JSON over HTTP/2. It sends the value as text, the form in which `get` gives it. It gives each try 1 s, then
# cancels it and retries with the same key. The server is cut off from the nodes for 12 s.
# Right: the agent lives, in its 128 MiB, and answers 429 if need be. After the cut every write and a promote are granted.
# CONTROL=1: the values go as {"base64": ...}, so the bodies are smaller. The requests mean the same.
. "$(dirname "$0")/../lib.sh"
export W

fleet 7
for n in $nodes; do start $n --no-api; done
found 80
t credential issue server s1 --days 9 --out "$W" >/dev/null 2>&1 || exit 2
./tidepool agent --server s1 --cluster "$W/s1.credential" --data "$W/agent" --no-rehearsal >"$W/agent.log" 2>&1 &
pid[agent]=$!
for i in $(seq 100); do
  curl -sf -o /dev/null --unix-socket "$W/agent/agent.sock" http://agent/readyz && break
  sleep 0.2
done
node - <<'JS'
const http2 = require('http2'), net = require('net'), {execSync} = require('child_process');
const session = http2.connect('http://agent', {createConnection: () => net.connect(process.env.W + '/agent/agent.sock'), maxSessionMemory: 500});
session.on('error', () => {});
const sleep = ms => new Promise(go => setTimeout(go, ms));
const key = () => (Date.now() / 1000).toFixed(3) + '-' + Math.random().toString(36).slice(2);
const form = text => process.env.CONTROL === '1' ? {base64: Buffer.from(text).toString('base64')} : text;
const call = (op, body, k, ms) => new Promise(done => {
  if (session.destroyed) return done({outcome: 'closed'});
  const stream = session.request({':method': 'POST', ':path': '/v1/' + op, 'content-type': 'application/json', ...(k && {'idempotency-key': k})});
  const timer = setTimeout(() => stream.close(http2.constants.NGHTTP2_CANCEL), ms);
  let text = '';
  stream.on('data', part => text += part).on('error', () => {}).on('close', () => {
    clearTimeout(timer);
    try { done(JSON.parse(text)); } catch { done({outcome: session.destroyed ? 'closed' : 'cancelled'}); }
  }).end(JSON.stringify(body));
});
async function write(op, body, ms) {
  const k = key();
  for (let i = 0; i < 200; i++) {
    const answer = await call(op, body, k, ms);
    if (['ok', 'refused', 'closed'].includes(answer.outcome)) return answer.outcome;
    await sleep(answer.retry_after_ms || 0);
  }
}
(async () => {
  const volumes = Array.from({length: 80}, (_, i) => ({volume: 'v' + (i + 1), server: 's1', epoch: 1, key: 'dirty'}));
  for (const v of volumes) if (await write('put', {...v, value: {base64: Buffer.alloc(8000).toString('base64')}}, 10000) !== 'ok') process.exit(2);
  const old = (await call('get', {volume: 'v1', key: 'dirty'}, null, 10000)).values[0];
  execSync('nft -f -', {input: 'table inet t { chain c { type filter hook output priority 0; meta l4proto udp ip daddr 127.0.0.1 drop; }; }'});
  const writes = volumes.map(v => write('cas', {...v, expected: form(old), value: form('\x01' + old.slice(1))}, 1000));
  await sleep(12000);
  execSync('nft delete table inet t');
  const ends = await Promise.all(writes), promote = await call('promote', {volume: 'v1', server: 's1', epoch: 1}, null, 10000);
  console.log(`${ends.filter(end => end === 'ok').length} of 80 writes are ok; the promote: ${promote.outcome}`);
  process.exit(ends.every(end => end === 'ok') && promote.outcome === 'ok' ? 0 : 1);
})();
JS
rc=$?
sleep 1
kill -0 "${pid[agent]}" 2>/dev/null || {
  wait "${pid[agent]}"
  echo "the agent exited with $?: $(tail -1 "$W/agent.log")"
}
exit $rc
