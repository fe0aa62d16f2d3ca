#!/usr/bin/env bash
# A command runs where SO_MEMINFO has a short answer, as under qemu-user. One node is down, so some requests are sent again.
# Right: its promotes are granted, and it exits. CONTROL=1 leaves the short answer out. Needs gcc.
source "$(dirname "$0")/../lib.sh"
source "$(dirname "$0")/common.sh"
gcc -shared -fPIC -o "$W/emulator.so" "$(dirname "$0")/emulator.c" -ldl || exit 2
layout z:r1:2 z:r2:2 z:r3:3
boot
volumes v 3 s-r1 s-r2
stop n7
[[ ${CONTROL:-} == 1 ]] && preload= || preload=$W/emulator.so
for i in 1 2 3; do
  LD_PRELOAD=$preload timeout -s KILL 30 ./tidepool promote "v$i" --server s-r2 --epoch 1 >"$W/said" 2>&1
  code=$?
  grep -v '^\s*at \|^$' "$W/said" | head -n 5
  ((code == 0)) || {
    ((code == 137)) && echo "it still ran after 30 s, with a timeout of 10" || echo "it exited with $code"
    exit 1
  }
done
