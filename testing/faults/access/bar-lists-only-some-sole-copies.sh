#!/usr/bin/env bash
# s3 has lost its disk, and was the only copy of 1,200 volumes. The runbook is followed: `bar` lists those, each is
# deleted, and s3 is unbarred.
# Right: `bar` lists them all, or says that there are more. No volume then has the empty s3 as its primary.
# CONTROL=1 has 900 such volumes.
export TIDEPOOL_API_SECURITY=PROXIED # tokens go over plain HTTP
. "$(dirname "$0")/../lib.sh"
count=1200
[[ ! ${CONTROL:-} ]] || count=900
fleet 7
for n in $nodes; do start $n; done
found 3
whole 40 || {
  echo "set-up failed"
  exit 2
}
{
  echo volume,primary,secondary
  seq -f 'sole%04g,s3,' $count
} >"$W/sole.csv"
t create --csv "$W/sole.csv" >/dev/null 2>&1 || {
  echo "set-up failed"
  exit 2
}
token=$(t token operator me 2>/dev/null)

t bar s3 >"$W/bar" 2>&1
code=$?
((code == 1)) || {
  echo "set-up failed: bar exits with $code"
  head -3 "$W/bar"
  exit 2
}
grep -o '^sole[0-9]*' "$W/bar" >"$W/listed"
echo "bar exits with 1, and lists $(wc -l <"$W/listed") of $count volumes. All else that it prints:"
grep -v '^sole' "$W/bar"
if grep -v '^sole' "$W/bar" | grep -qiE "more|first|$count"; then
  echo "it says that there are more"
  exit 0
fi

/usr/bin/python3 - "$token" "$W/listed" <<'PY' || {
import http.client, json, sys, time
c = http.client.HTTPConnection('127.0.1.1', 7400)
for name in open(sys.argv[2]).read().split():
    c.request('POST', '/v1/delete', json.dumps({'volume': name}), {'Authorization': 'Bearer ' + sys.argv[1],
              'Content-Type': 'application/json', 'Idempotency-Key': '%.3f-%s' % (time.time(), name)})
    r = c.getresponse(); body = r.read(); assert r.status == 200, body
PY
  echo "set-up failed"
  exit 2
}
t unbar s3
echo "unbar exits with $?"
t list --server s3 >"$W/left" 2>/dev/null
left=$(grep -c '^sole' "$W/left")
echo "volumes whose only copy is now the empty s3: $left"
head -2 "$W/left"
((left == 0))
