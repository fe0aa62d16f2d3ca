#!/usr/bin/env bash
# s1 was once barred and unbarred. Sunday: the data folders are copied. Monday: s1 loses its disk and is barred, s3's credential is
# stolen and revoked (for the second time), and a backup is taken. Tuesday: the cluster is restored from the files,
# and `recover --backup` and `restore` are run with that backup.
# Right: s1 is barred and s3's credential is refused, "also after the restore of a backup that has the bar".
# CONTROL=1: no earlier bar and no earlier revocation. RECOVER_ONLY=1: the same, and no `restore` after the `recover --backup`.
LIMIT=300
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../disks.sh"
. "$(dirname "$0")/common.sh"
seven 1
must delete v1
if [[ ! $CONTROL && ! ${RECOVER_ONLY:-} ]]; then
  must bar s1
  must unbar s1
  must credential revoke server s3
fi
must create a s1 s2
must create b s3 s2
must credential issue server s3 --days 90 --out "$W/stolen"
sleep 5
copy_folders $nodes
must bar s1
must credential revoke server s3
must backup "$W/b.tpb"
crash $nodes
rm -r /dev/shm/tidepool-*
for n in $nodes; do
  rm -r "$W/$n"
  cp -a "$W/$n.files" "$W/$n"
  start $n
done
again 90 recover catalog --accept-loss
SHOW=1 must recover volumes --backup "$W/b.tpb" --trust-records
[[ ${RECOVER_ONLY:-} ]] || must restore "$W/b.tpb" --trust-records
sleep 3
say servers
epoch() { t read $1 | grep -o 'epoch [0-9]*' | cut -d' ' -f2; }
bad=0
say attach a s1 --server s2 --epoch "$(epoch a)" && say promote a --server s1 --epoch "$(epoch a)" && bad=1
say promote b --server s3 --epoch "$(epoch b)" --cluster "$W/stolen/s3.credential" && bad=1
exit $bad
