#!/bin/bash
# A quiet volume's primary is imaged, a host writes, and a backup takes the counts that expose the image. The cluster is lost
# and both servers stop. The primary comes back on its image, and the secondary on its true disk. `restore --claims` follows.
# RECOVER=1 loses only four nodes' disks, runs `recover` instead, and starts the secondary only after the host's read.
# EARLY=1 takes the backup before the image, so that only the secondary's count exposes that.
# Right: the claims leave the volume open, and the host reads its last write once a plan has named the secondary.
# CONTROL=1 keeps the cluster, and so needs no restore.
# shellcheck disable=SC1091,SC2154
LIMIT=300
here=$(dirname "$0")
. "$here/../lib.sh"
. "$here/../disks.sh"
. "$here/common.sh"
cluster
supervise s1 s2
quiet create v1 s1 s2
quiet cas v1 size 8M
connect v1
{ io 40 v1 'write -P 0xaa 0 1M' && await 40 v1 'secondary s2'; } || fail "the volume did not open"
sleep 4
[[ ! ${EARLY:-} ]] || must backup "$W/b.tpb"
cp -a "$W/s1/volumes/v1" "$W/image"
sleep 3
io 20 v1 'write -P 0xbb 0 1M' || fail "the last write"
sleep 5
[[ ${EARLY:-} ]] || must backup "$W/b.tpb"
must read v1
grep -q 'primary s1, secondary s2' <<<"$out" || fail "the pair changed"
kill -STOP "${pid[s1]}" "${pid[s2]}"
crash s1 s2 host-v1
sleep 2
# In place, as a block-level image keeps each file's inode, and the room beyond its end.
for file in "$W"/image/*; do
  to=$W/s1/volumes/v1/${file##*/}
  if [[ $file == *.raw ]]; then dd if="$file" of="$to" bs=1M conv=notrunc status=none; elif [[ -f $file ]]; then cat "$file" >"$to"; fi
done
if [[ ! ${CONTROL:-} ]]; then
  if [[ ${RECOVER:-} ]]; then
    crash n4 n5 n6 n7
    for n in n4 n5 n6 n7; do
      rm -r "${W:?}/$n"
      mkdir "$W/$n"
      start $n
    done
    sleep 8
  else
    lose_cluster
    cluster --for-restore
  fi
  gather s1 s2
  claim s3
  if [[ ${RECOVER:-} ]]; then
    again 70 recover catalog --accept-loss --keep-all
    revive=(recover volumes)
  else
    revive=(restore "$W/b.tpb")
  fi
  for _ in $(seq 20); do
    say "${revive[@]}" --claims "$W/claims" && break
    if grep -q 'has counted writes' <<<"$out"; then
      printf '%s\n' volume,primary,secondary v1,s2, >"$W/plan.csv"
      again 70 "${revive[@]}" --copies "$W/plan.csv"
      break
    fi
    sleep 3
  done
fi
[[ ${RECOVER:-} ]] || supervise s2
sleep 3
supervise s1 s3
connect v1
stale=
io 40 v1 'read -P 0xaa 0 1M' && stale=yes
[[ ! ${RECOVER:-} ]] || supervise s2
sleep 10
say read v1
grep -h 'v1:' "$W"/s?.log | sort | tail -6
echo "copies that still have the last write: $(LC_ALL=C grep -laP '\xbb{4096}' "$W"/s?/volumes/v1/blocks.raw | wc -l)"
[[ $stale ]] || {
  io 20 v1 'read -P 0xbb 0 1M' || {
    echo "BUG: the host cannot read its last write"
    exit 1
  }
  echo "ok: the image was not served, and the host reads its last write"
  exit 0
}
echo "BUG: the volume came back as proven, and the host read the image's blocks"
exit 1
