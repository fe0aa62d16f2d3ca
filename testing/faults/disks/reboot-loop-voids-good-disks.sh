#!/usr/bin/env bash
# Three of seven nodes are away. The other four are in a loop of reboots, as containers with their own /dev/shm are when they
# are restarted. No disk is copied, restored or damaged. After 66 reboots all seven run again. It takes about 4 minutes.
# Each boot must get an offer of seats. Members that rejoin make none for their own sake, so an eighth node is there as a spare.
# Right: v1 still has its promote. CONTROL=1 has 6 reboots; REBOOTS sets the number.
. "$(dirname "$0")/../rigs/loops.sh"
LIMIT=900 inside <<'PY'
from rig import *
c = Cluster(7, None)
c.found(20)
t("promote", "v1", "--server", "s2", "--epoch", 1)[0] and fail_setup("promote")
seven, four = c.nodes[:], c.nodes[:4]
with (W / "nodes.csv").open("a") as topology:
    topology.write("n8,z0,r1,m7,127.0.1.8:7400\n")
c.nodes.append("n8")
c.seen["n8"] = 0
c.start(["n8"], options=["--no-api"])
end = time.time() + 40
while '"n8"' not in t("status", "--json")[1]:
    time.time() < end or fail_setup("no spare")
# A node that has just started takes 9 s to make an offer. n8 runs on, and makes them sooner in the cells that it has seats in.
(W / "more.csv").write_text("volume,primary,secondary\n" + "".join(f"w{i},s1,s2\n" for i in range(60)))
t("create", "--csv", W / "more.csv")[0] and fail_setup("create")

def last_serial(n):
    """Only paces the loop: the newest count of offers in the node's log (docs/storage.md has the format)."""
    newest = (-1, 0)
    for segment in c.data(n).glob("segment-*"):
        with contextlib.suppress(OSError):
            log, at = segment.read_bytes(), 52
            while log[4:12] != bytes(8) and log[at + 8 : at + 16] == log[4:12]:
                length, position = struct.unpack(">i8xq", log[at + 4 : at + 24])
                found = log.rfind(SERIALS, at + 48, at + length)
                if found >= 0:
                    newest = max(newest, (position, struct.unpack(">i", log[found + 10 : found + 14])[0]))
                at += length
    return newest[1]

SERIALS = bytes([4]) + struct.pack(">qb", 1, 4)
for reboot in range(int(os.environ.get("REBOOTS", 6 if CONTROL else 66))):
    c.kill(seven)
    c.drop_marks(seven)
    c.news()
    c.start(four, options=["--no-api"])
    end, waiting = time.time() + 40, set(four)
    while waiting and time.time() < end:
        time.sleep(0.1)
        waiting -= {n for n, lines in c.news().items() if any("its seats count" in line or "seats that its" in line for line in lines)}
    while time.time() < end and not all(0 < last_serial(n) < 65536 for n in four):
        time.sleep(0.2)
    say("reboot", reboot + 1, [last_serial(n) for n in four])
    time.time() < end or fail_setup("a boot got no offer of seats\n" + t("status")[1])
t("read", "v1")[0] or fail_setup("the cell of v1 did not wait")
c.start(c.nodes)
end = time.time() + 45
while (answer := t("read", "v1"))[0] and time.time() < end:
    time.sleep(1)
say("read v1 with all seven running:", answer)
answer[0] and say(t("status")[1])
sys.exit(0 if "epoch 2, primary s2" in answer[1] else 1)
PY
