#!/usr/bin/env bash
# The agent's --data folder exists before its first start, with the mode 755 of a new mount point, and the umask is 022.
# Right: blocks need a credential, so no other user of the storage server can read them, or the agent refuses the folder.
# Other users do not exist in these namespaces, so this goes by the modes from the data folder down.
# CONTROL=1: the agent makes the folder itself.
source "$(dirname "$0")/common.sh"
umask 022
cluster 2
[[ ${CONTROL:-} ]] || mkdir "$W/s1"
agent s1 s2
volume v s1 s2
connect v
io v 'write -P 0x11 0 1M' || broken "write"
cd "$W" || exit 2
[[ -e s1/volumes/v/blocks.raw ]] || {
  say "s1 holds no blocks"
  exit 0
}
ls -ld s1 s1/volumes s1/volumes/v s1/volumes/v/{blocks.raw,state.json}
[[ $(find s1 s1/volumes s1/volumes/v -maxdepth 0 -perm -o=x | wc -l) == 3 && $(find s1/volumes/v/blocks.raw -perm -o=r) ]] || exit 0
say "BUG: every user of s1 can read the volume"
exit 1
