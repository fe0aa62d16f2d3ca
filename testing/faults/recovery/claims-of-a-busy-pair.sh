#!/bin/bash
# The cluster is lost while a host writes, and the pair serves on. The primary's claim is gathered first, so the secondary's
# has heard a higher count. Then both servers are killed amid writes, and the claims are gathered again.
# Right: both gatherings prove the volume, as no disk went back.
# shellcheck disable=SC1091,SC2154
LIMIT=240
here=$(dirname "$0")
. "$here/../lib.sh"
. "$here/../disks.sh"
. "$here/common.sh"
proves() {
  rm -f "$W/plan.csv"
  say restore "$W/b.tpb" --claims "$W/claims" --plan "$W/plan.csv"
  grep -q '^v1,s1,.*,proven,' "$W/plan.csv" || {
    cat "$W/plan.csv"
    echo "BUG: a true disk is doubted $1"
    exit 1
  }
}
count() { awk -F '[,/]' -v field="$2" '$2 == "v1" { print $field }' "$W/claims/$1.csv"; }
cluster
supervise s1 s2
quiet create v1 s1 s2
quiet cas v1 size 8M
connect v1
{ io 40 v1 'write -P 0xaa 0 1M' && await 40 v1 'secondary s2'; } || fail "the volume did not open"
writes=()
for _ in $(seq 1000); do writes+=(-c 'write -P 0xbb 0 4k' -c 'sleep 100'); done
qemu-io --image-opts driver=nbd,host=127.0.0.1,port=10809,export=v1 "${writes[@]}" >/dev/null 2>&1 &
pid[guest]=$!
sleep 4
must backup "$W/b.tpb"
# shellcheck disable=SC2086
crash $nodes
gather s1
sleep 3
gather s2
(($(count s2 11) > $(count s1 10))) || fail "no count rose between the claims"
kill -STOP "${pid[s1]}" "${pid[s2]}"
crash s1 s2 host-v1 guest
for n in $nodes; do start "$n"; done
lose_cluster
cluster --for-restore
claim s3
proves "while its pair serves"
sleep 11
gather s1 s2
proves "after a crash amid writes"
echo "ok: no true disk is doubted"
