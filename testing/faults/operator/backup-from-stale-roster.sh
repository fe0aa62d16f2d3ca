#!/usr/bin/env bash
# n5-n7 are off while a server is added, and a volume is moved to it. They return, but cannot reach n1-n4.
# The operator's host reaches all seven, and takes backups.
# Right: each backup that exits 0 has that server, which was confirmed long before it began.
# CONTROL=1: n5-n7 reach the others.
LIMIT=400
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../disks.sh"
. "$(dirname "$0")/common.sh"
seven 3
stop n5 n6 n7
printf '%s\n' server,zone,rack server-nine,z,r0 >"$W/new.csv"
must add-servers "$W/new.csv"
must attach v1 server-nine --server s1 --epoch 1
must promote v1 --server server-nine --epoch 2
[[ $CONTROL ]] || sever 127.0.1.5-127.0.1.7 127.0.1.1-127.0.1.4
for n in n5 n6 n7; do start $n; done
sleep 10
for i in $(seq 20); do t backup "$W/b$i.tpb" >/dev/null 2>&1 || fail backup; done
smallest=$(ls -S "$W"/b*.tpb | tail -1)
echo "sizes of 20 backups that exited 0: $(stat -c %s "$W"/b*.tpb | sort -n | uniq -c | xargs)"
stop $nodes
sever
keep_key
rm -r /dev/shm/tidepool-* "$W"/cluster*
for n in $nodes; do rm -r "$W/$n"; done
seven 1
must delete v1
SHOW=6 say restore "$smallest" --trust-records || exit 1
