#!/usr/bin/env bash
# K26. n1 to n7 are drained onto n8 to n14. As soon as the newcomers hold every seat, n1 to n7 die, and the newcomers'
# processes restart (with their marks). All seven members of every cell then run, on their true disks.
# Right: a new client finds every volume, within 100 s.
# CONTROL=1: the newcomers do not restart.
export TIDEPOOL_API_SECURITY=PROXIED # tokens go over plain HTTP
LIMIT=480
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../disks.sh"
. "$(dirname "$0")/common.sh"
old=$(seq -f n%g 7) new=$(seq -f n%g 8 14) VOLUMES=300
row() { echo "n$1,z,r$(($1 % 3)),m$1,127.0.1.$1:7400"; }
{
  echo node,zone,rack,machine,address
  for i in {1..7}; do row $i; done
} >"$W/nodes.csv"
printf '%s\n' server,zone,rack s1,z,r0 s2,z,r1 s3,z,r2 >"$W/servers.csv"
t init "$W/nodes.csv" --max-volumes 500000 --no-wait >/dev/null 2>&1
for n in $old; do start $n --no-api; done
found $VOLUMES
for i in {8..14}; do row $i; done >>"$W/nodes.csv"
must repair stop
for n in $new; do start $n --no-api; done
for i in {1..60}; do
  [[ $(t status 2>/dev/null | grep -c '^n\([89]\|1[0-4]\) ') == 7 ]] && break
  sleep 1
done
must drain $old --no-wait
must seeds
must repair start
for i in {1..200}; do
  t status >"$W/status" 2>/dev/null
  (($(awk -v all=$((1024 + VOLUMES)) '/^n([89]|1[0-4]) / { gsub(",", "", $7); if ($7 + 0 >= all) n++ } END { print n + 0 }' "$W/status") == 7)) && break
  ((i < 200)) || {
    head -c 1500 "$W/status"
    fail moves
  }
done
if [[ $CONTROL ]]; then crash $old; else
  crash $old $new
  for n in $new; do start $n --no-api; done
fi
row 15 >>"$W/nodes.csv"
start n15 --no-api # So that the survivors are most of the nodes, and repair runs.
sleep 15
say seeds
sleep 85
reads=()
for v in $(seq 5 25 $VOLUMES); do
  t read v$v >"$W/read.v$v" 2>&1 &
  reads+=($!)
done
wait "${reads[@]}"
hidden=$(grep -L '^ok' "$W"/read.v* | sed 's/.*read.//' | xargs)
echo "of ${#reads[@]} volumes, not found after 100 s: ${hidden:-none}"
[[ $hidden ]] || exit 0
v=${hidden%% *}
t status | grep -v '^n[0-9]' | cut -c1-200
SHOW=14 say explain $v
say promote $v --server s2 --epoch 1 && exit 0
exit 1
