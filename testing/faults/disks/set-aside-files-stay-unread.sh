#!/usr/bin/env bash
# All seven folders are restored from a backup of their files, and the nodes are started with no reboot, against the
# runbook. Each sets the restored files aside and starts empty. So the only data that is left is in the set-aside folders.
# Right: `recover` brings the volume back, with the key that the backup had.
# BY_HAND=1 first stops the nodes, moves the set-aside files back in place of the new ones, and deletes the marks.
# CONTROL=1 deletes the marks before the first start, as the runbook says.
# shellcheck disable=SC1091,SC2034,SC2086,SC2154
LIMIT=240
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../disks.sh"
fail() {
  echo "set-up failed: $*"
  exit 2
}
say() {
  echo "[$SECONDS s] \$ tidepool $*"
  t "$@" 2>&1 | head -n "${LINES_SHOWN:-8}"
}
start_all() { for n in $nodes; do start "$n" --no-api; done; }
fleet 7
start_all
found 20
t put v1 colour blue --server s1 --epoch 1 || fail put
stop $nodes
for n in $nodes; do snapshot "$n"; done
start_all
[[ $(insist 30 promote v2 --server s2 --epoch 1) == ok* ]] || fail promote
stop $nodes
for n in $nodes; do rm -r "${W:?}/$n" && cp -a "$W/$n.image" "$W/$n"; done
[[ ${CONTROL:-} ]] && drop_marks $nodes
start_all
sleep 8
[[ ${CONTROL:-} ]] || (($(compgen -G "$W/n?/set-aside*" | wc -l) == 7)) || fail "not all set their files aside: $(tail -3 "$W/n1.log")"
tail -4 "$W/n1.log"
LINES_SHOWN=60 say status
if [[ ${BY_HAND:-} ]]; then
  stop $nodes
  for n in $nodes; do
    ls "$W/$n" "$W/$n"/set-aside* >"$W/files"
    rm -f "$W/$n"/{store.*,segment-*}
    mv "$W/$n"/set-aside*/* "$W/$n"
    rmdir "$W/$n"/set-aside*
  done
  xargs <"$W/files"
  drop_marks $nodes
  start_all
  sleep 8
  tail -4 "$W/n1.log"
  LINES_SHOWN=60 say status
fi
say recover catalog --accept-loss
say recover volumes --trust-records
got=$(insist 10 get v1 colour)
echo "$got"
[[ $got == *blue* ]]
