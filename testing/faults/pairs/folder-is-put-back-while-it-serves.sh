#!/bin/bash
# A running primary's whole folder is put back with `cp -a`. Right: the host reads its last write.
RUNNING=1 exec "$(dirname "$0")/blocks-and-mark-are-put-back.sh"
