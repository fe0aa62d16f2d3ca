#!/bin/bash
# After a failover, 40 hosts that share a reader's token ask an idle node for the new primary's address at the same moment.
# Right: all are answered, since one reader may have 64 such requests at a node. CONTROL=1 sends 40 reads.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.sh"
cluster 7 1
printf '%s\n' server,zone,rack,supervisor s2,z,r1,127.0.2.2:7000 >"$W/s2.csv"
t add-servers "$W/s2.csv" >/dev/null || broken add-servers
python3 - "$(t token reader hosts --prefix= 2>/dev/null)" <<'P'
import collections, json, os, sys
from tls_api import Conn
op, body = ("read", {"volume": "v1"}) if os.environ.get("CONTROL") == "1" else ("address", {"server": "s2"})
hosts = [Conn("127.0.1.1:7400", sys.argv[1]) for i in range(40)]
if any(host.call(op, body)["status"] != 200 for host in hosts): sys.exit(2)
statuses = collections.Counter()
for wave in range(5):
    for host in hosts: host.request("POST", "/v1/" + op, json.dumps(body), {"Content-Type": "application/json", "Authorization": "Bearer " + host.token})
    for host in hosts: answer = host.getresponse(); answer.read(); statuses[answer.status] += 1
print(op, dict(statuses))
sys.exit(1 if statuses[429] else 0)
P
