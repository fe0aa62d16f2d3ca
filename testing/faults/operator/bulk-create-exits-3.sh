#!/usr/bin/env bash
# `create --csv` with 20 rows, one of which names a barred server.
# Right: it does not exit 3 ("no answer, and certainly no change") if it has created volumes.
# CONTROL=1: the server is not barred.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../disks.sh"
. "$(dirname "$0")/common.sh"
seven 1
[[ $CONTROL ]] || must bar s3
{
  echo volume,primary,secondary
  seq -f 'w%g,s1,s2' 19
  echo w20,s1,s3
} >"$W/more.csv"
say create --csv "$W/more.csv"
created=$rc
made=$(t list --prefix w | grep -c '^w')
echo "volumes that exist now: $made"
((created != 3 || made == 0))
