#!/usr/bin/env bash
# n1-n4 are started once, by mistake, with --data on last night's copies of their folders, while the real folders are in place.
# They are then started on the real folders again.
# Right: the wrong start is refused, as that on an empty folder is, or it does no harm: v1 still has its confirmed write.
# CONTROL=1: the wrong folders are empty. REMEDY=1 then follows docs/storage.md: delete the marks, and move the files back.
LIMIT=300
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../disks.sh"
. "$(dirname "$0")/common.sh"
seven 5
four='n1 n2 n3 n4'
copy_folders $four
sleep 2
must put v1 k confirmed --server s1 --epoch 1
stop $four
for n in $four; do
  [[ $CONTROL ]] && rm -r "$W/$n.files"
  TIDEPOOL_JAVA_OPTS=-XX:TieredStopAtLevel=1 timeout 10 ./tidepool node --name $n --topology "$W/nodes.csv" --data "$W/$n.files" --no-rehearsal >"$W/$n.wrong" 2>&1 &
  wrong+=($!)
done
wait "${wrong[@]}"
echo "n1 on the wrong folder:"
grep -v directives "$W/n1.wrong" | sed "s#$W/##g" | cut -c1-250 | head -3
for n in $four; do start $n; done
sleep 15
echo "n1's real folder: $(ls "$W/n1" | xargs)"
SHOW=1 say status
say get v1 k && exit 0
if [[ ${REMEDY:-} ]]; then
  stop $four
  drop_marks $four
  for n in $four; do
    rm "$W/$n"/{store.id,segment-*}
    mv "$W/$n"/set-aside-*/* "$W/$n"
    start $n
  done
  sleep 25
  SHOW=30 say status
  say get v1 k
fi
exit 1
