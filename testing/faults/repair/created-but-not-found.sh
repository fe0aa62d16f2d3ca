#!/usr/bin/env bash
# `create --csv` is paused (Ctrl-Z, a suspended laptop, a frozen VM). Meanwhile the volumes' zone is drained, removed and stopped, by the
# runbook. The creator goes on, and reports that all volumes were created.
# Right: every volume can be read. It depends on the moment of the pause, and shows in about 5 runs of 6. CONTROL=1 lets the creator finish before the drain.
LIMIT=${LIMIT:-600}
. "$(dirname "$0")/../lib.sh"
must() { "$@" || {
  echo "set-up failed: $*"
  exit 2
}; }

nodes=$(seq -f n%g 14) zone=$(seq -f n%g 7)
{
  echo node,zone,rack,machine,address
  for i in $(seq 14); do
    z=a
    ((i > 7)) && z=b
    echo "n$i,$z,$z$((i % 7 % 5)),m$i,127.0.1.$i:7400"
  done
} >"$W/nodes.csv"
printf '%s\n' server,zone,rack s1,a,a0 s2,a,a1 >"$W/servers.csv"
t init "$W/nodes.csv" --max-volumes 20000 --no-wait >/dev/null 2>&1
for n in $nodes; do start $n --no-api; done
found 1
{
  echo volume,primary,secondary
  seq -f 'w%g,s1,s2' 3000
} >"$W/more.csv"

must nft 'add table ip m; add counter ip m sent; add chain ip m in { type filter hook input priority 0; }; add rule ip m in ip saddr 127.0.0.1 ip daddr 127.0.1.1 counter name sent'
./tidepool create --csv "$W/more.csv" >"$W/create" 2>&1 &
creator=$!
if [[ ${CONTROL:-} ]]; then wait $creator; else
  until (($(nft list counter ip m sent | awk '/bytes/ { print $4 }') > 150000)); do :; done # About a third of the run.
  must kill -STOP $creator
fi
must t drain $zone 2>/dev/null
must t remove $zone 2>/dev/null
stop $zone
[[ ${CONTROL:-} ]] || {
  kill -CONT $creator
  wait $creator
}
must t seeds >/dev/null
echo "create: $(tail -1 "$W/create")"
grep -q ' failed' "$W/create" && echo "create, again: $(t create --csv "$W/more.csv" 2>&1 | tail -1)"
sleep 90 # "About a minute if all former members die."
t status | grep -v '^n[0-9]'
t backup "$W/all.tpb" --timeout 5 >"$W/backup" 2>&1
echo "backup, which reads every volume: exit $?, $(grep -c '^not in the backup' "$W/backup") unread"
name=$(sed -n 's/^not in the backup: //p' "$W/backup" | head -1)
if [[ $name ]]; then
  echo "read $name: $(t read $name 2>&1)"
  echo "promote $name: $(t promote $name --server s2 --epoch 1 2>&1)"
  echo "create $name: $(t create $name s1 s2 2>&1)"
fi
[[ -z $name ]]
