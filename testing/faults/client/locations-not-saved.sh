#!/usr/bin/env bash
# Three ways in which a change does not reach the Java client's locationsFile "about a second" later.
#   close: hold, and then a clean close() within the second, as in the first example of docs/client.md
#   full:  the disk is full for 3 s when the save is due, and has room again for the next 10 s
#   move:  a drain moves the held cells, and the client has read them in their new places 10 s ago
# Right: a client opened on the file promotes with no seed (close, full), and the file has the new locations (move).
# CONTROL=1 waits 3 s before the close, does not fill the disk, and drains nothing.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.sh"
compile "$here/Saved.java"
cluster 8 10
credentials
key=$W/keys/s2.credential
bad=0
(
  umask 077
  sed -E '/^seed\./s/127\.0\.1\./127.0.9./' "$key" >"$W/no-seeds"
)
client() { "${JAVA[@]}" Saved "$@" 2>>"$W/err"; }
restart() {
  echo "promote $2 s2 1" | client "$W/no-seeds" "$3" | cut -c1-90 | sed "s/^/$1: /" | tee "$W/out"
  grep -q ': Ok' "$W/out" || bad=1
}

{
  echo hold v1
  ! $control || echo sleep 3000
} | client "$key" "$W/close" | grep -q 'hold v1: Ok' || broken hold
restart close v1 "$W/close"

mkdir "$W/small"
mount -t tmpfs -o size=64k small "$W/small"
$control || cat /dev/zero >"$W/small/filler" 2>/dev/null
{
  echo hold v2
  await 30 grep -qs 'hold v2' "$W/log"
  sleep 3
  rm -f "$W/small/filler"
  sleep 10
} | client "$key" "$W/small/full" >"$W/log"
grep -q 'hold v2: Ok' "$W/log" || broken hold
restart full v2 "$W/small/full"

{
  seq -f 'hold v%g' 3 10
  await 30 grep -qs 'hold v10' "$W/log"
  sleep 3
  $control || t drain n8 >"$W/drain" 2>&1 || touch "$W/no-drain"
  seq -f 'read v%g' 3 10
  sleep 10
  cp "$W/move" "$W/move.by-itself"
  echo save
} | client "$key" "$W/move" >"$W/log"
[[ ! -e $W/no-drain && $(grep -c ': Ok' "$W/log") == 16 ]] || broken move
if cmp -s "$W/move" "$W/move.by-itself"; then echo "move: the file is up to date"; else
  echo "move: the file is not what the client knows"
  bad=1
fi
exit $bad
