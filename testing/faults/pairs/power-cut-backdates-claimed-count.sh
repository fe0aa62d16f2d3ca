#!/bin/bash
# The cluster is lost, and a pair on XFS serves on. The primary's claim is gathered. Then the secondary loses power, and its
# claim is gathered once it is back. Its counts were synced, but not their files' times, which XFS logs every 30 s.
# Right: the claims prove the volume, as no disk went back and all clocks agree. CONTROL=1 only kills the secondary's agent.
. "$(dirname "$0")/inside.sh"
LIMIT=300 inside <<'PY'
from more import *
s1, s2, h1 = fleet(servers=2, mkfs="mkfs.xfs -q", room="400M")
create("vol", "8M")
disk = Disk(h1, "vol")
disk.must_write("A", 0, 8 * M)
epoch, primary, secondary = pair("vol")
def write():
    while disk.write("B", seconds=5) == "ok":
        time.sleep(0.1)
threading.Thread(target=write, daemon=True).start()
time.sleep(2)
t("backup b.tpb")
for each in fleet.nodes:
    each.kill(), each.wait()
def log_writes():
    device = Path(sh(f"findmnt -no SOURCE {secondary.disk}")).name
    return re.search(r"^log (\d+)", Path(f"/sys/fs/xfs/{device}/stats/stats").read_text(), re.M)[1]
before = log_writes()
until(lambda: log_writes() != before, 60, "XFS to write its log")
time.sleep(15)
os.mkdir("claims")
def gather(server):
    t(f"claims --server {server.name} --data {server.data} >claims/{server.name}.csv")
    say(sh(f"grep ,vol, claims/{server.name}.csv"))
gather(primary)
time.sleep(2)
secondary.kill() if CONTROL else cut_power(secondary)
gather(secondary)
sh("rm -rf nodes/* /dev/shm/tidepool-*; mkdir old; mv cluster* old/")
t("init nodes.csv --max-volumes 1000 --no-wait --for-restore")
for i in range(7):
    start_node(i)
t("init nodes.csv --servers servers.csv --timeout 120 --for-restore")
t("restore b.tpb --key old/cluster --claims claims --plan plan.csv", False)
row = sh("grep ^vol, plan.csv")
",proven," in row and end(0, row)
end(1 if "counted writes" in row else 2, row)
PY
