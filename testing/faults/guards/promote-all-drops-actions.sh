#!/bin/bash
# An operator's token fails 2,000 volumes over with one promote-all, at a node whose disk is healthy.
# Right: `actions VOLUME` shows who did it, for each. CONTROL=1 sends the promotes one after another.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.sh"
cluster 7 2000
python3 - "$(t token operator alice 2>/dev/null)" <<'P' || broken "the promotes"
import os, sys
from tls_api import Conn
c = Conn("127.0.1.1:7400", sys.argv[1]); items = [{"volume": "v%d" % i, "server": "s2", "epoch": 1} for i in range(1, 2001)]
answers = [c.call("promote", x) for x in items] if os.environ.get("CONTROL") == "1" else c.call("promote-all", {"promotes": items})["items"]
sys.exit(any(x["outcome"] != "ok" for x in answers))
P
sleep 4
# The file only picks the volume to ask about.
comm -23 <(seq -f v%g 2000 | sort) <(cut -f2 "$W"/n1/history/actions.log* | sort -u) >"$W/missing"
echo "promotes that actions.log lacks: $(wc -l <"$W/missing") of 2000"
volume=$(head -1 "$W/missing")
t actions "${volume:-v1}" | grep alice && exit 0
t history "$volume"
echo "BUG: neither actions nor history says who promoted $volume"
exit 1
