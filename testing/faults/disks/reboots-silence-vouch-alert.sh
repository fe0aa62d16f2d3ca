#!/usr/bin/env bash
# Four of seven members return from a power cut, and wait for a fifth or a vouch. They are rebooted four more times.
# Right: the metrics go on saying that the cells wait for a vouch, and none is lost. CONTROL=1 has one reboot only.
export TIDEPOOL_API_SECURITY=PROXIED # tokens go over plain HTTP
. "$(dirname "$0")/../rigs/loops.sh"
LIMIT=600 inside <<'PY'
from rig import *
import re
c = Cluster(7, None)
c.found(20)
four = c.nodes[:4]
def metrics():
    total = {}
    for n in four:
        link = http.client.HTTPConnection(c.address(n), 7400, timeout=5)
        link.request("GET", "/metrics", headers={"Authorization": "Bearer " + c.token})
        for name, value in re.findall(r"^(tidepool_cells\S*) (\S+)$", link.getresponse().read().decode(), re.M):
            if float(value):
                total[name] = total.get(name, 0) + float(value)
    return total
for reboot in range(1 if CONTROL else 5):
    c.kill(c.nodes)
    c.drop_marks(c.nodes)
    c.start(four)
    time.sleep(25)
    say("reboot", reboot + 1, metrics())
"tidepool vouch n1 n2 n3 n4" in t("status")[1] or fail_setup("status asks for no vouch")
sys.exit(0 if metrics().get("tidepool_cells_awaiting_vouch") else 1)
PY
