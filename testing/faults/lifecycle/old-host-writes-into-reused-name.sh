#!/usr/bin/env bash
# A guest has the volume v open with the manual's reconnect-delay. v is deleted, which ends its `connect`, and the
# guest's next write waits. The name is then used for a new volume, whose `connect` listens on the same port.
# Right: a write to the deleted volume never reaches the new one, which reads as zeros.
# CONTROL=1: the guest is killed before the new volume is made.
source "$(dirname "$0")/common.sh"
cluster 4
agent s1 s2 s3 s4
volume v s1 s2
connect v
mkfifo "$W/orders"
exec 5<>"$W/orders"
qemu-io --image-opts "driver=nbd,host=127.0.0.1,port=${port[v]},export=v,reconnect-delay=600" <&5 >"$W/guest.log" 2>&1 &
pid[guest]=$!
echo 'write -P 0x11 0 4k' >&5
within 30 grep -q wrote "$W/guest.log" || broken "first write"
t delete v >/dev/null || broken delete
gone() { ! listens "${port[v]}" && [[ ! -e $W/s1/volumes/v ]]; }
within 30 gone || broken "connect did not end"
echo 'write -P 0x22 0 4k' >&5
sleep 2
[[ ${CONTROL:-} ]] && crash guest
volume v s3 s4
# A connect that refuses the old guest's port is right, and the new volume then takes another.
timeout 10 ./tidepool connect v --listen "127.0.0.1:${port[v]}" --cluster "$W/hosts.credential" >"$W/again.log" 2>&1
if grep 'choose another port' "$W/again.log"; then port[v]=10900; fi
connect v
io v 'read 0 4k' || broken "the new volume"
sleep 20
got=$(byte v 0)
say "the new volume: $(record v); its own host never wrote, and reads $got"
[[ $got == 00 ]] && exit 0
[[ $got == nothing ]] && broken "no answer"
say "BUG: the deleted volume's guest wrote into the new volume"
exit 1
