#!/bin/bash
# n7 is cut off from the other nodes, but not from hosts and storage servers. It misses a reader's revocation, which exits with 0.
# Right: that reader is shown no later record, though its watch is still open. CONTROL=1 cuts n7 off after the revocation.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../disks.sh"
. "$(dirname "$0")/common.sh"
cluster 7 1
t credential issue reader hosts --prefix= --days 1 --out "$W/keys" >/dev/null || broken issue
./tidepool watch v1 --cluster "$W/keys/hosts.credential" >"$W/watch" 2>/dev/null &
pid[watch]=$!
await 20 grep -q 'epoch 1' "$W/watch" || broken watch
[[ ${CONTROL:-} == 1 ]] || sever 127.0.1.7 127.0.1.1-127.0.1.6 127.0.1.7 127.0.0.1
t credential revoke reader hosts || {
  echo "the revocation is not confirmed"
  exit 0
}
revoked=$SECONDS
sever 127.0.1.7 127.0.1.1-127.0.1.6
for epoch in $(seq "${CHANGES:-3}"); do
  sleep 10
  t attach v1 --server s1 --epoch "$epoch" s3 >/dev/null || broken attach
done
sleep 3
echo "a read: $(t read v1 --cluster "$W/keys/hosts.credential" --timeout 3 2>/dev/null)"
echo "the watch, $((SECONDS - revoked)) s after the revocation: $(tail -1 "$W/watch")"
grep -qv '^epoch 1,' <(grep ^epoch "$W/watch") && {
  echo "BUG: a revoked reader is shown new records"
  exit 1
}
exit 0
