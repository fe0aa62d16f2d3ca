#!/bin/bash
# Seven machines are behind one NAT address, each with a port of its own and `--bind`, as docs/deployment.md allows.
# Right: one of them is safe to stop, as in 0.7.0. CONTROL=1 gives each a NAT address of its own. Needs nft.
. "$(dirname "$0")/common.sh"
nodes=$(seq -f n%g 7)
echo node,zone,rack,machine,address >"$W/nodes.csv"
printf '%s\n' server,zone,rack s1,z,r0 s2,z,r1 s3,z,r2 >"$W/servers.csv"
nft add table ip nat && nft 'add chain ip nat out { type nat hook output priority -100; }' || fail nft
for i in $(seq 7); do
  outside=127.0.2.$((CONTROL ? i : 1))
  echo "n$i,z,r$((i % 3)),m$i,$outside:740$i" >>"$W/nodes.csv"
  nft add rule ip nat out ip daddr $outside udp dport 740$i dnat to 127.0.1.$i:7400 || fail nft
done
t init "$W/nodes.csv" --max-volumes 20000 --no-wait >/dev/null 2>&1 || fail init
for n in $nodes; do API="--no-api --bind 127.0.1.${n#n}:7400" start $n; done
found 20
whole 60 || fail "not whole"
ONLY='Healthy|one machine:|one name' say status
SHOW=1 say what-if --keep-slack machine:m1
forecast=$rc
SHOW=6 say rollout --by machine --timeout 15 -- true
((forecast == 0)) || {
  echo "BUG: no machine of a healthy cluster is safe to stop"
  exit 1
}
echo OK
