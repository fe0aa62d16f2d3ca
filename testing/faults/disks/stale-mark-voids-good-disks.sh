#!/usr/bin/env bash
# Seven nodes are stopped cleanly, run once with their marks elsewhere (as under sudo, in a container, or with their
# disks on other machines), are stopped cleanly, and start as at first. No disk is ever copied, restored or damaged.
# Right: the disks are ahead of the first marks, so at worst the nodes act as if rebooted, and v1 keeps its promote.
# CONTROL=1 deletes the first marks before the last start.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../disks.sh"

fleet 7
for n in $nodes; do start $n; done
found 20
whole 60 || {
  echo "set-up failed"
  exit 2
}
[[ $(t promote v1 --server s2 --epoch 1) == ok:* ]] || {
  echo "set-up failed"
  exit 2
}
stop $nodes

for n in $nodes; do start $n --marks /dev/shm/another-user; done
whole 90 && [[ $(t promote v2 --server s2 --epoch 1) == ok:* ]] || {
  echo "set-up failed"
  exit 2
}
stop $nodes

[[ -z ${CONTROL:-} ]] || drop_marks $nodes
for n in $nodes; do start $n; done
answer=$(insist 40 read v1)
echo "read v1: $answer"
for n in $nodes; do grep " read $W/$n:" "$W/$n.log" | tail -1 | cut -d' ' -f3-; done
ls "$W/n1"
t status 2>&1 | tail -12
[[ $answer == *'epoch 2, primary s2'* ]]
