#!/bin/bash
# A volume that is not supervised is restored once. Later its key `first-epoch` gets another value, as when both copies were
# lost and it was made anew in place. A backup is taken after that, and restored.
# Right: the key has the value that the backup has. CONTROL=1 leaves the first restore out.
# shellcheck disable=SC1091,SC2154
here=$(dirname "$0")
. "$here/../lib.sh"
. "$here/../disks.sh"
. "$here/common.sh"
cluster
quiet create v1 s1 s2
quiet put v1 first-epoch 1 --server s1 --epoch 1
if [[ ! ${CONTROL:-} ]]; then
  must backup "$W/a.tpb"
  quiet delete v1
  must restore "$W/a.tpb" --trust-records
fi
epoch() { t read v1 | grep -oP 'epoch \K\d+'; }
must promote v1 --server s1 --epoch "$(epoch)"
first=$(epoch)
must put v1 first-epoch "$first" --server s1 --epoch "$first"
must backup "$W/b.tpb"
quiet delete v1
claim s1 "v1,$first,s1,,,$first"
claim s2
claim s3
say restore "$W/b.tpb" --claims "$W/claims" || must restore "$W/b.tpb" --trust-records
must get v1 first-epoch
[[ $out == *"= $first" ]] || {
  echo "BUG: the backup has first-epoch = $first, and the restored volume has an older value"
  exit 1
}
echo ok
