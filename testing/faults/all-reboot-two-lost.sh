#!/usr/bin/env bash
# All seven nodes lose power, and n6 and n7 never return. Right: the five commit with no operator, and keep the last
# write. Soon afterwards any four of them will do. This holds in 0.4.0, and guards it against a fix for one-old-disk.sh.
. "$(dirname "$0")/lib.sh"
. "$(dirname "$0")/disks.sh"

fleet 7
for n in $nodes; do start $n; done
found 20
whole 30
sleep 8 # witnesses begin at protocol level 2
[[ $(t promote v1 --server s2 --epoch 1) == ok:* ]] || {
  echo "set-up failed"
  exit 2
}
crash $nodes
drop_marks $nodes
for n in n1 n2 n3 n4 n5; do start $n; done

began=$SECONDS
five=$(insist 40 promote v2 --server s2 --epoch 1)
echo "five members, after $((SECONDS - began)) s: $five"
[[ $five == ok:* ]] || exit 1
kept=$(insist 10 promote v1 --server s1 --epoch 1)
echo "the deposed primary: $kept"
[[ $kept == 'refused: epoch 2, primary s2'* ]] || exit 1

sleep 30
crash n5
four=$(insist 20 promote v3 --server s2 --epoch 1)
echo "four members, 30 s later: $four"
[[ $four == ok:* ]]
