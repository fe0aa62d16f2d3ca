#!/bin/bash
# Four of eleven nodes are cut off together with the secondary s2, and are removed as lost. `recover volumes --claims`
# rightly leaves their volumes open, as s2 does not know of the removal. The operator follows "A volume cannot be
# deleted" for one of them: `delete --force`, and then `restore --claims`, with the same true claims.
# Right: the restore leaves that volume open too, or else the old cell grants s2 nothing.
# CONTROL=1 leaves out the forced deletion.
# shellcheck disable=SC1091,SC2154,SC2086
LIMIT=${LIMIT:-300}
here=$(dirname "$0")
. "$here/../lib.sh"
. "$here/../disks.sh"
. "$here/common.sh"
fleet 11
for n in $nodes; do start "$n" --no-api; done
found 60
whole 60 || fail "not whole"
quiet backup "$W/b.tpb"
quiet credential issue server s2 --days 1 --out "$W"
TIDEPOOL_CLUSTER=$W/s2.credential start_agent s2
agent() { curl -s --unix-socket "$W/agent/agent.sock" "http://agent/v1/$1" "${@:2}"; }
for i in {1..60}; do agent "read?volume=v$i" >/dev/null; done
ports=$(ss -Hanup | grep "pid=${pid[agent]}," | awk '{ sub(/.*:/, "", $4); print $4 }' | paste -sd,)
far='{ 127.0.1.1, 127.0.1.3, 127.0.1.4, 127.0.1.6 }'
nft -f - <<RULES || fail nft
table ip cut { chain in { type filter hook input priority 0;
  ip saddr $far ip daddr $far accept
  ip saddr $far udp dport { $ports } accept; ip daddr $far udp sport { $ports } accept
  udp dport { $ports } drop; udp sport { $ports } drop; ip saddr $far drop; ip daddr $far drop; }; }
RULES
again 60 remove --lost --accept-loss n1 n3 n4 n6
again 60 recover catalog --accept-loss --keep-all
mapfile -t rows < <(seq -f 'v%g,1,s1,s2,,1' 60)
claim s1 "${rows[@]}"
claim s2 "${rows[@]}"
claim s3
SHOW=5 say recover volumes --claims "$W/claims"
mapfile -t lost < <(sed -n 's/^lost: \(v[0-9]*\),.*/\1/p' <<<"$out")
((rc == 5 && ${#lost[@]} >= 3)) || fail "too few volumes stay lost"
lost=("${lost[@]:0:4}") # The check does hold for a name whose catalog shard was rebuilt, so take several.
[[ ${CONTROL:-} ]] || for v in "${lost[@]}"; do must delete --force "$v"; done
say restore "$W/b.tpb" --claims "$W/claims"
for v in "${lost[@]}"; do
  say check "$v" --server s1 --epoch 1 --timeout 2
  [[ $out == *"primary s1"* ]] || continue
  answer=$(agent promote -H 'Content-Type: application/json' -d "{\"volume\":\"$v\",\"server\":\"s2\",\"epoch\":1}")
  echo "s2's promote: $answer"
  grep -q '"primary": *"s2"' <<<"$answer" || continue
  echo "BUG: the claims were said to prove s1 for $v, and the old cell then made s2 its primary too"
  exit 1
done
echo "ok: no volume has two primaries"
