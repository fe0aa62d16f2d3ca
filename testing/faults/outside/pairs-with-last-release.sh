#!/bin/bash
# Agents, drivers and connect of the last release (OLD is its built checkout) are upgraded one by one, and one goes back.
# Right: two guests read each write after every step, and their volumes get two copies again.
. "$(dirname "$0")/../pairs/inside.sh"
LIMIT=${LIMIT:-400} inside <<'PY'
from gray import *
import rig
OLD, NEW = Path(os.environ["OLD"]), ROOT
s1, s2, h1 = fleet_amid_upgrade(OLD, servers=2)
rig.ROOT = OLD
create("old", "8M"), create("new", "8M")
disks = [Disk(h1, "old")]
rig.ROOT = NEW
disks.append(Disk(h1, "new"))
letter = iter("ABCDEFGHIJKLMNOP")
last = "0"


def check(step):
    global last
    written = next(letter)
    for disk in disks:
        (got := disk.read(0, M, 60)) == last or end(1, f"after {step}, {disk.volume} reads {got}")
        disk.write(written, 0, M) == "ok" or end(1, f"after {step}, {disk.volume} takes no write")
    last = written


def restart(server, agent, driver, stop):
    stop(server)
    check(f"{server.name} has gone")
    server.agent = spawn(server.name, f"{server.inside} {agent}/tidepool agent --server {server.name} --data {server.data}"
                                      f" --cluster {server.name}.credential --no-rehearsal --driver {driver}/drivers/qemu.py")
    until(lambda: all(record(each.volume)[2] == server.name for each in disks), 60) or end(1, server.name, "gets no copy", server.log())
    check(f"{server.name} is back")


check("the start")
pair("old"), pair("new")
restart(s1, NEW, NEW, Server.stop)
restart(s2, OLD, NEW, Server.kill)
restart(s1, NEW, OLD, Server.kill)
any(s1.data.glob("volumes/.trash/*/blocks.raw")) or end(1, "the former driver's blocks are not kept")
restart(s2, NEW, NEW, Server.stop)
restart(s1, OLD, OLD, Server.stop)
restart(s2, NEW, NEW, Server.kill)
end(0, "every mixture keeps the writes")
PY
