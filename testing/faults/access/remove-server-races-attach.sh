#!/usr/bin/env bash
# A primary re-mirrors a volume to s3 just as the operator removes s3, which held nothing a moment ago. No fault.
# Right: one of the two is refused. If `remove-server` exits with 0, no volume names the server. And whatever happened,
# the primary can later be barred, and the volume does not stay with it.
# CONTROL=1 lets each attach end before the removal begins.
export TIDEPOOL_API_SECURITY=PROXIED # tokens go over plain HTTP
. "$(dirname "$0")/../lib.sh"
fleet 7
for n in $nodes; do start $n; done
found 60
{
  echo server,zone,rack
  seq -f 'x%g,z,r2' 60
} >"$W/more.csv"
t add-servers "$W/more.csv" >/dev/null && whole 40 || {
  echo "set-up failed"
  exit 2
}
/usr/bin/python3 - "$(t token operator me 2>/dev/null)" "$(t token server s1 --days 1 2>/dev/null)" "${CONTROL:-}" "$W/hit" <<'PY' || {
import collections, http.client, json, random, sys, threading, time
operator, s1, control, hit = sys.argv[1:]
def call(node, token, op, **body):
    c = http.client.HTTPConnection('127.0.1.%d' % node, 7400)
    c.request('POST', '/v1/' + op, json.dumps(body), {'Authorization': 'Bearer ' + token,
              'Content-Type': 'application/json', 'Idempotency-Key': '%.3f-%d' % (time.time(), random.getrandbits(40))})
    return json.load(c.getresponse())
versions, page = {}, {'next': ''}
while 'next' in page:
    page = call(1, operator, 'servers', **({'after': page['next']} if page['next'] else {}))
    versions.update((s.get('name') or s['server'], s['version']) for s in page['servers'])
both, delay, wins = [], 0.02, collections.Counter()
for i in range(1, 61):
    volume, server, got = 'v%d' % i, 'x%d' % i, {}
    def attach(): got['attach'] = call(2, s1, 'attach', volume=volume, server='s1', epoch=1, secondary=server)
    def remove(): got['remove'] = call(1, operator, 'remove-server', server=server, version=versions[server])
    if control:
        attach(); remove()
    else:
        remover = threading.Thread(target=remove); remover.start(); time.sleep(delay); attach(); remover.join()
    attached, removed = (got[each]['outcome'] == 'ok' for each in ('attach', 'remove'))
    wins[tuple(got[each].get('reason', 'ok') for each in ('attach', 'remove'))] += 1
    if attached and removed:
        both.append((volume, server))
        if len(both) == 1: print(volume, got)
    else:
        delay *= 0.7 if removed else 1.4
print('both were granted in %d of 60 tries' % len(both))
print('answers to (attach, removal):', dict(wins))
if not (both or wins['ok', 'in_use'] and (control or wins['barred', 'ok'])): sys.exit('the two did not race: each must win some tries')
open(hit, 'w').write('%s %s\n' % both[0] if both else '')
PY
  echo "set-up failed"
  exit 2
}
if [[ ! -s $W/hit ]]; then
  t list >"$W/volumes" && t servers >"$W/servers" || {
    echo "set-up failed"
    exit 2
  }
  strays=$(comm -23 <(grep -owE 'x[0-9]+' "$W/volumes" | sort -u) <(grep -owE 'x[0-9]+' "$W/servers" | sort -u) | xargs)
  echo "removed servers that a volume names: ${strays:-none}"
  [[ -z $strays ]]
  exit
fi
read -r volume server <"$W/hit"
echo "the record: $(t read $volume)"
echo "in the list of servers: $(t servers | grep -cw $server)"
echo "the secondary fails over: $(t promote $volume --server $server --epoch 2 2>&1)"
t status >/dev/null
echo "status exits with $?"
for try in 1 2; do
  t bar s1 2>&1 | head -1
  echo "bar s1 exits with ${PIPESTATUS[0]}"
done
echo "the barred s1 checks: $(t check $volume --server s1 --epoch 2 2>&1)"
echo "the barred s1 puts: $(t put $volume k v --server s1 --epoch 2 2>&1)"
echo "bar $server: $(t bar $server 2>&1)"
exit 1
