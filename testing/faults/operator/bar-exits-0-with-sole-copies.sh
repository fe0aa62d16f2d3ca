#!/usr/bin/env bash
# Server "west..." has the only copy of `solo`, and is barred. The operator's host loses its network just as `bar` begins its
# last search. (nft times the cut: it begins with the last seven packets of that search's length, as counted in a bar with no cut.)
# `bar` reads the roster after that search, which fails too in such a cut. So the scene is played again with only the search lost.
# Right: bar exits 1 and lists solo, or exits 4. Exit 0 says that no volume had its only copy there, and the runbook goes on to `unbar`.
# CONTROL=1: no cut.
LIMIT=300
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../disks.sh"
. "$(dirname "$0")/common.sh"
seven 3
# sole_copy: a new server, whose name always has the same length, gets the only copy of a new volume.
number=10
sole_copy() {
  west=west$((++number))$(printf 'x%.0s' {1..68}) solo=solo$number
  printf '%s\n' server,zone,rack "$west,z,r0" >"$W/west.csv"
  { t add-servers "$W/west.csv" && t create $solo "$west"; } >/dev/null || fail $solo
}
sole_copy
# Learns the length of a search for the stand-in.
lengths() {
  nft -f - <<<'add table ip seen; delete table ip seen; add table ip seen; add set ip seen s { typeof udp length; flags dynamic; }; add chain ip seen c { type filter hook input priority 0; }; add rule ip seen c ip saddr 127.0.0.1 udp dport 7400 add @s { udp length }'
  t list --server "$1" >/dev/null 2>&1
  nft -j list set ip seen s | jq '.nftables[1].set.elem[]' | sort -n
}
plain=$(lengths "$west" | xargs)
stand=$(lengths "barred:$west" | xargs)
length=$(for l in $stand; do [[ " $plain " != *" $l "* && " $plain " == *" $((l - 7)) "* ]] && echo $l; done | tail -1)
[[ $length ]] || fail "lengths $plain / $stand"
[[ $CONTROL ]] && {
  say bar "$west"
  [[ $rc == 1 && $out == *"$solo:"* ]]
  exit
}
# A request's number can take a byte more or less.
about() { echo "udp length $(($1 - 1))-$(($1 + 1))"; }
nft -f - <<<"add table ip count; add chain ip count c { type filter hook input priority 0; }
  add rule ip count c ip saddr 127.0.0.1 $(about $length) counter" || fail nft
say bar "$west"
searches=$(nft list table ip count | grep -oP 'packets \K[0-9]+')
((searches > 0)) || fail "no packet of a bar has that length"
# A repeat of the search can be longer, but is still shorter than a read of the roster.
for lost in '' "udp length $((length - 1))-$((length + 140))"; do
  echo "--- lost from the last search on: ${lost:-everything}"
  for ((try = 1; ; try++)); do
    ((try <= 8)) || fail "no cut met the last search" # It misses a search that shares its packet with another message.
    sole_copy
    nft -f - <<<"add table ip trip; add chain ip trip c { type filter hook input priority 0; }
      add set ip trip down { type ipv4_addr; flags dynamic; }
      add rule ip trip c ip saddr 127.0.0.1 $(about $length) numgen inc mod 1000000 >= $((searches > 7 ? searches - 7 : 0)) add @down { ip saddr }
      add rule ip trip c ip saddr @down $lost drop" || fail nft
    say bar "$west"
    barred=$rc told=$out
    down=$(nft list set ip trip down)
    nft delete table ip trip
    say read $solo
    [[ $out == *barred:* ]] || {
      echo "the cut came too soon"
      continue
    }
    if ((barred == 0)); then
      say unbar "$west"
      say check $solo --server "$west" --epoch 5
      exit 1
    fi
    [[ $barred == 4 || ($barred == 1 && $told == *"$solo:"*) ]] || exit 1
    [[ $down == *127.0.0.1* && $barred == 4 && (! $lost || $told == *'no other copy may be short'*) ]] && break
  done
done
