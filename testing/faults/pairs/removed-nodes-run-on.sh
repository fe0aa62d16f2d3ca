#!/bin/bash
# Four nodes are cut off together with a volume's secondary, which still reaches its primary. They are removed as lost,
# and the volume is recovered from true claims. The secondary's promote would be granted by the old cell.
# Right: the claims settle nothing until the secondary knows of the removal, and from then on it gets no grant.
# CONTROL=1 leaves out the recovery before the secondary knows.
. "$(dirname "$0")/inside.sh"
inside <<'PY'
from more import *
s1, s2, s3, h1 = fleet()
create("vol", "8M")
Disk(h1, "vol").must_write("A", 0, M)
epoch, primary, secondary = pair("vol")
time.sleep(3)
far, any_ = "7403-7406", "meta l4proto { tcp, udp }"
sh(f"nft 'table ip down {{ chain i {{ type filter hook input priority 0;"
   f" ip saddr {secondary.address} {any_} th dport {far} accept; ip saddr {secondary.address} {any_} th dport 7400-7410 drop;"
   f" {any_} th sport {far} th dport {far} accept; {any_} th dport {far} drop; {any_} th sport {far} drop; }}; }}'")
with open("nodes.csv", "a") as rows:
    rows.writelines(f"n{i},z,r{i % 3 + 1},m{i},127.0.2.2:{7400 + i}\n" for i in range(7, 11))
fleet.nodes += [None] * 4
for i in range(7, 11):
    start_node(i)
ok = lambda words: t(f"{words} >last.log 2>&1; echo $?", False) == "0"
until(lambda: ok("remove --lost --accept-loss n3 n4 n5 n6"), 80, "the removal", step=3)
t("seeds")
until(lambda: ok("recover catalog --accept-loss --keep-all"), 70, "the catalog", step=3)


def claims_of(server):
    return t(f"claims --server {server.name} --data {server.data}")


def recover():
    for each in s1, s2, s3:
        Path(f"{each.name}.csv").write_text(claims_of(each) + "\n")
    said = t("recover volumes --claims s1.csv --claims s2.csv --claims s3.csv 2>&1; echo exit $?", False)
    say(said)
    return said.endswith("exit 0")


def tell(server):
    t(f"credential issue server {server.name} --days 1 --out .")
    until(lambda: ",n6" in claims_of(server), 15, step=1)


def granted():
    secondary.kill()
    secondary.start()
    primary.stop()
    return until(lambda: (r := secondary.state("vol")["record"])["primary"] == secondary.name and int(r["epoch"]) < 1 << 40, 15)


shutil.copy(f"{secondary.name}.credential", "old.credential")
tell(primary)
if CONTROL or not recover():
    tell(secondary)
    recover() or end(2, "the claims settle nothing")
shutil.copy("old.credential", f"{secondary.name}.credential")
say("recovered as", t("read vol"))
granted() and end(1, "the old cell granted a promote beside the recovered one:", secondary.state("vol")["record"])
end(0, "the old cell's grant reaches nobody")
PY
