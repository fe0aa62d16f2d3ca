#!/usr/bin/env bash
# Right: once `keys retire` has reached every node, a credential or cluster file of the retired key is shown no later record.
# CONTROL=1 ends the two credentials with `credential revoke` instead.
. "$(dirname "$0")/../lib.sh"
fail() {
  echo "set-up failed: $*"
  exit 2
}
fleet 7
for n in $nodes; do start "$n"; done
found 1
{ t credential issue server s1 --days 90 --out "$W/c" && t credential issue reader h --prefix= --days 90 --out "$W/c"; } >/dev/null || fail credentials
cp -p "$W/cluster" "$W/leaked"
t watch v1 --cluster "$W/c/h.credential" >"$W/reader.seen" 2>/dev/null &
t follow s1 --cluster "$W/c/s1.credential" >"$W/server.seen" 2>/dev/null &
[[ ${CONTROL:-} ]] || t follow s1 --cluster "$W/leaked" >"$W/leaked-file.seen" 2>/dev/null &
sleep 1
for seen in "$W"/*.seen; do until grep -q 'epoch 1' "$seen"; do
  ((SECONDS < 90)) || fail "no first record"
  sleep 0.5
done; done
{ t keys add && t keys activate --wait 30; } >/dev/null || fail rotation
if [[ ${CONTROL:-} ]]; then t credential revoke server s1 && t credential revoke reader h; else t keys retire --force; fi >/dev/null || fail ending
sleep 6 # Nodes reread the file within 2 s.
t read v1 --cluster "$W/c/h.credential" --timeout 2 >/dev/null 2>&1 && fail "the credential still reads"
{ t promote v1 --server s1 --epoch 1 && t create made-later s1 s3; } >/dev/null || fail writes
sleep 4
if (cd "$W" && grep -H 'epoch 2\|made-later' ./*.seen); then
  echo "BUG: ended credentials were shown changes made after their end"
  exit 1
fi
echo "nothing was shown after the end"
