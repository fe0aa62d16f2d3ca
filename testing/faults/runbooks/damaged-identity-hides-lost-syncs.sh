#!/bin/bash
# While n5-n7 are stopped, s2 promotes. Then n1-n4 lose power, and two blocks of n1's disk are spoiled: the log's last, and
# that of store.id. Its time, which proves the loss, is intact. The operator runs any vouch that `status` prints.
# Right: s1 does not get epoch 2 as well. CONTROL=1 spoils only the log. Needs root, for a loop device.
. "$(dirname "$0")/common.sh"
disk ext4 520 "$W/disk"
fleet 7
start n1 "$W/disk/n1"
for n in n2 n3 n4 n5 n6 n7; do start $n; done
found 20
whole 60 || fail "not whole"
# log_end: the segment that is being written, and the offset of its end.
log_end() { python3 -c '
import glob, os, sys
f = max((f for f in glob.glob(sys.argv[1] + "/segment-*") if any(open(f, "rb").read(16))), key=os.path.getmtime)
print(os.path.basename(f), len(open(f, "rb").read(1 << 20).rstrip(b"\0")))' "$W/disk/n1"; }
stop n5 n6 n7
sleep 1
read -r file first < <(log_end)
end=$((SECONDS + 90))
until
  read -r file before < <(log_end)
  ((before / 4096 > first / 4096 && before % 4096 < 1500))
do
  ((SECONDS < end)) || fail "no new block"
  sleep 0.5
done
must promote v1 --server s2 --epoch 1
crash n1 n2 n3 n4
drop_marks n1 n2 n3 n4
read -r file after < <(log_end)
((after / 4096 == before / 4096)) || fail "the vote is not in the last block"
umount "$W/disk" || fail umount
block=$(debugfs -R "bmap /n1/$file $((after / 4096))" "$W/disk.img" 2>/dev/null)
spoil() { dd if=/dev/urandom of="$W/disk.img" bs=4096 seek="$1" count=1 conv=notrunc,fsync status=none || fail dd; }
spoil "$block"
[[ -n $CONTROL ]] || spoil "$(debugfs -R "bmap /n1/store.id 0" "$W/disk.img" 2>/dev/null)"
mount -o loop "$W/disk.img" "$W/disk" || fail mount
start n1 "$W/disk/n1"
for n in n5 n6 n7; do start $n; done
end=$((SECONDS + 100))
vouch=
until [[ -n $vouch ]] || ((SECONDS > end)); do
  sleep 2
  t status >"$W/status" 2>&1
  vouch=$(grep -oE 'tidepool vouch n[0-9][^`]*' "$W/status" | head -1)
  ! grep -q LOST "$W/status" || break
done
grep -E 'read |copied|damaged' "$W/n1.log" | tail -n +2 | sed "s#$W/##g; s/^/    n1: /"
grep -E -B1 'vouch|LOST' "$W/status" | sed 's/^/    status: /'
[[ -z $vouch ]] || say ${vouch#tidepool }
for try in 1 2 3; do
  SHOW=1 say promote v1 --server s1 --epoch 1
  ((rc > 1)) || break
done
((rc == 0)) && {
  echo "BUG: epoch 2 has two primaries"
  exit 1
}
echo "OK: one primary"
