#!/usr/bin/env bash
# While a backup runs, a storage server is added and gets volumes. (The backup is paused, to stand for one that takes a while.)
# Right: a backup that exits with 0 can be restored into a new cluster whole: it has every server that its volumes name.
# CONTROL=1: the server is added before the backup begins.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../disks.sh"
. "$(dirname "$0")/common.sh"
seven 6000
mkdir "$W/out"
printf '%s\n' server,zone,rack s9,z,r0 >"$W/new.csv"
{
  echo volume,primary,secondary
  seq -f 'w%g,s9,s2' 50
} >"$W/more.csv"
[[ ${CONTROL:-} ]] && must add-servers "$W/new.csv"
./tidepool backup "$W/out/b.tpb" --timeout 60 &
backup=$!
# Its temporary file has no name. It is opened after the servers were first fetched, and before any volume is read.
end=$((SECONDS + 30))
until [[ $(find /proc/$backup/fd -lname "$W/out/.tidepool*" 2>/dev/null) ]]; do
  ((SECONDS < end)) || fail backup
  sleep 0.005
done
kill -STOP $backup
[[ ${CONTROL:-} ]] || must add-servers "$W/new.csv"
must create --csv "$W/more.csv"
kill -CONT $backup
wait $backup
rc=$?
echo "backup -> exit $rc"
((rc == 0)) || fail "the backup did not outlast its pause"
stop $nodes
keep_key
rm -r /dev/shm/tidepool-* "$W"/cluster*
for n in $nodes; do rm -r "$W/$n"; done
seven 1
must delete v1 # `restore` objects to a volume of the backup that was created ahead of it.
SHOW=5 say restore "$W/out/b.tpb" --trust-records || exit 1
SHOW=1 must list --server s9
echo "volumes of s9 that came back: $(grep -c 'primary s9' <<<"$out")"
[[ $out == *'primary s9'* ]] || fail "the pause came too late: the backup has no volume of s9"
