#!/bin/bash
# A `follow` must say `behind` within about 25 s of a cut that hides a volume of its server, and must not say `current`
# while it has not named that volume.
# 15 nodes: 7 in zone a, 4 each in b and c. A node of zone b follows the server s3 of zone a. Zone a is cut off from b
# and c, and there a primary attaches s3. 40 s later the stream must have named the volume, or its last word be `behind`.
# CONTROL=1 leaves the cut out.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../disks.sh"
fail() {
  echo "set-up failed: $*"
  exit 2
}
{
  echo node,zone,rack,machine,address
  for i in $(seq 15); do
    z=a
    ((i > 7)) && z=b
    ((i > 11)) && z=c
    echo "n$i,$z,$z$((i % 3)),m$i,127.0.1.$i:7400"
  done
} >"$W/nodes.csv"
printf '%s\n' server,zone,rack s1,a,a0 s2,a,a1 s3,a,a2 >"$W/servers.csv"
t init "$W/nodes.csv" --max-volumes 20000 --no-wait >/dev/null 2>&1
for i in $(seq 15); do start n$i --api-security PROXIED; done
t init "$W/nodes.csv" --servers "$W/servers.csv" --timeout 90 >/dev/null 2>&1 || fail init
whole 40 || fail "not whole"
auth="Authorization: Bearer $(t token operator me 2>/dev/null)"
call() { curl -s -m 20 -H "$auth" "http://127.0.1.$1:7400/v1/$2" --json "$3"; }
call 1 create '{"volume":"v1","primary":"s1","secondary":"s2"}' | grep '"ok"' || fail create
call 1 promote '{"volume":"v1","server":"s1","epoch":1}' | grep '"ok"' || fail promote
curl -sN -H "$auth" 'http://127.0.1.8:7400/v1/follow?server=s3' > >(while read -r line; do echo "$SECONDS s: $line"; done >"$W/stream") &
pid[curl]=$!
for i in $(seq 30); do
  grep -qs current "$W/stream" && break
  sleep 0.5
done
grep -q current "$W/stream" || fail "never current"
[[ ${CONTROL:-} ]] || {
  sever 127.0.1.1-127.0.1.7 127.0.1.8-127.0.1.15
  echo "$SECONDS s: zone a is cut off"
}
echo -n "$SECONDS s: attach in zone a: "
call 1 attach '{"volume":"v1","server":"s1","epoch":2,"secondary":"s3"}' | grep '"ok"' || fail attach
sleep 40
echo "the stream:"
cat "$W/stream"
cp "$W/stream" "$W/seen"
echo "a list at the same node: $(call 8 list '{"server":"s3"}')"
grep -q '"v1"' "$W/seen" || ! tail -1 "$W/seen" | grep -q current || {
  echo "BUG: the stream says current, and lacks v1"
  exit 1
}
echo ok
