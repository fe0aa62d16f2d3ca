#!/bin/bash
# A machine is both the storage server s1 and a host, so its reader's token gets the label s1.
# Right: either `token reader s1` is refused, or `credential revoke reader s1` ends that token and leaves the server's alone.
# CONTROL=1 uses the label h1.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.sh"
cluster 7 1
label=s1
[[ ${CONTROL:-} == 1 ]] && label=h1
reader=$(t token reader $label --prefix= 2>/dev/null) || {
  echo "the label is refused, rightly"
  exit 0
}
server=$(t token server s1 --days 90 2>/dev/null)
works() { https 1 "$1" 'v1/read?volume=v1' | grep -q '"outcome":"ok"'; }
works "$reader" && works "$server" || broken "the tokens"
t credential revoke reader $label
echo "revoke exits with $?"
works "$server" || {
  echo "BUG: the server was revoked too"
  exit 1
}
works "$reader" && {
  echo "BUG: the reader's token, which lasts a year, cannot be revoked"
  exit 1
}
exit 0
