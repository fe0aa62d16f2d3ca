#!/bin/bash
# Upgrades supervised volumes from 0.7.0 (OLD names a built checkout) by the steps of CHANGELOG.md and docs/upgrade.md,
# while their guests write, zero and read. The arguments choose among two runs, and the default is both:
#   rolling  nodes, agents and `connect`; a switchover, a crash and a move in the mix; all the way back;
#            up again in the reverse order; finish
#   cold     everything but the guests stops, and starts on this release
# Right: every read fits a model of the acknowledged writes, and no request fails or waits for 30 s. After each step the
# whole volume and both copies' files fit it too. An upgraded agent is sent only what changed. CONTROL=1 starts from
# this release, and leaves out the commands that need an upgrade.
# shellcheck disable=SC1091
. "$(dirname "$0")/../pairs/inside.sh"
[[ -x ${OLD:-}/tidepool ]] || {
  echo "set OLD to a built checkout of 0.7.0"
  exit 2
}
OLD=$(readlink -f "$OLD")
"$OLD/tidepool" --version >/dev/null || exit 2
(($#)) || set -- rolling cold
for run; do
  KEEP=${KEEP:+$KEEP/$run} LIMIT=${LIMIT:-400} inside "$run" <<'PY' || exit
from more import *
import random, rig

NEW, OLD = ROOT, ROOT if CONTROL else Path(os.environ["OLD"])
NODES, PATIENCE = [f"n{i}" for i in range(7)], 30
INSTALL = """#!/bin/bash
home=$1; shift
for n; do kill "$(<"$n.pid")" 2>/dev/null; done
for n; do
  while [[ -e /proc/$(<"$n.pid")/fd/1 ]]; do sleep 0.1; done
  [[ $home != none ]] || continue
  sleep 0.3
  "$home/tidepool" node --topology nodes.csv --no-rehearsal --no-api --name "$n" --data "nodes/$n" >>"$n.log" 2>&1 &
  echo $! >"$n.pid"
done
"""


@contextlib.contextmanager
def release(home):
    """The rig starts programs of this release meanwhile."""
    rig.ROOT = home
    yield
    rig.ROOT = NEW


def must(words, status=0):
    done = subprocess.run(f"{NEW}/tidepool {words}", shell=True, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    done.returncode == status or end(1, f"`{words}` exited with {done.returncode}: {done.stdout}")
    return done.stdout


class Guest(threading.Thread):
    """Keeps up to eight requests under way, which never overlap. It ends the run at the first wrong answer."""

    def __init__(self, host, volume, size, copies):
        super().__init__(daemon=True)
        t(f"create {volume} {copies}"), t(f"cas {volume} size {size}M")
        self.volume, self.model, self.disk = volume, bytearray(size * M), Disk(host, volume)
        # As with a virtual machine's drive, no read asks for the blocks' status. 0.7.0 can fail that as a copy returns.
        self.disk.nbd = nbd.NBD()
        self.disk.nbd.set_request_structured_replies(False)
        self.disk.nbd.connect_unix(f"{W}/{self.disk.port}.sock")
        self.random, self.flying, self.turn = random.Random(volume), {}, threading.Lock()
        self.writes, self.longest, self.patience = 0, 0, PATIENCE
        self.start()

    def begin(self, kind, at, size):
        if kind == "read":
            cookie = self.disk.nbd.aio_pread(data := nbd.Buffer(size), at)
        elif kind == "zero":
            data, cookie = bytes(size), self.disk.nbd.aio_zero(size, at)
        else:
            data = self.random.randbytes(size)
            cookie = self.disk.nbd.aio_pwrite(nbd.Buffer.from_bytearray(bytearray(data)), at)
        self.flying[cookie] = kind, at, size, data, time.time()

    def finish_all(self):
        while self.flying:
            self.disk.nbd.poll(100)
            for cookie, (kind, at, size, data, began) in list(self.flying.items()):
                what, waited = f"{self.volume}: a {kind} at {at}+{size}", time.time() - began
                waited < self.patience or end(1, what, f"has waited for {self.patience} s", *logs())
                try:
                    if not self.disk.nbd.aio_command_completed(cookie):
                        continue
                except nbd.Error as error:
                    end(1, what, "failed:", error, *logs())
                if kind != "read":
                    self.model[at : at + size], self.writes = data, self.writes + 1
                elif data.to_bytearray() != self.model[at : at + size]:
                    end(1, what, "gave wrong bytes", *logs())
                self.longest = max(self.longest, waited)
                del self.flying[cookie]

    def run(self):
        draw = self.random
        while True:
            with self.turn:
                for _ in range(8):
                    size = draw.choice([512, 4096, 4096, 65536, draw.randint(1, 9000)])
                    at = draw.randrange(len(self.model) - size)
                    at -= at % draw.choice([1, 512, 4096])
                    if not any(at < a + n and a < at + size for _, a, n, *_ in self.flying.values()):
                        self.begin(draw.choices(["write", "zero", "read"], [6, 1, 3])[0], at, size)
                self.finish_all()
            time.sleep(0.08)

    def copies(self):
        """The record, once both of its servers have saved it and are whole."""
        now = record(self.volume)
        states = [SERVERS[name].state(self.volume) for name in now[1:] if name]
        return len(states) == 2 and all(s and s["whole"] and int(s["record"]["epoch"]) == now[0] for s in states) and now

    def check(self):
        """Returns whether the record stood still for the check."""
        before, writes = until(self.copies, 90), self.writes
        before or end(1, self.volume, "stays on one copy", *logs())
        until(lambda: self.writes > writes, self.patience + 5, "the guest")
        with self.turn:
            for at in range(0, len(self.model), M):
                self.begin("read", at, M)
            self.finish_all()
            wrong = [name for name in before[1:] if SERVERS[name].blocks(self.volume).read_bytes() != self.model]
        stood = self.copies() == before
        return end(1, f"{self.volume}: the file on {wrong} lacks writes in {before}") if stood and wrong else stood


def logs():
    return [each.log() for each in SERVERS.values()]


def check(step):
    for guest in guests:
        until(guest.check, 60) or end(1, guest.volume, "does not come to rest", *logs())
    say(f"{step}:", *(f"{g.volume} {record(g.volume)} waited {g.longest:.1f} s;" for g in guests))
    for guest in guests:
        guest.longest = 0


def start_agent(server, home):
    started = server.log(10**6).count("Supervising")
    quick = os.environ.pop("TIDEPOOL_JAVA_OPTS")  # The changelog forbids the rig's option for agents.
    with release(home):
        server.start()
    os.environ["TIDEPOOL_JAVA_OPTS"] = quick
    return lambda: server.log(10**6).count("Supervising") > started


def restart_agent(server, home, how=Server.stop):
    epochs = {g.volume: record(g.volume)[0] for g in guests if server.name in record(g.volume)}
    files = {volume: server.blocks(volume).stat().st_ino for volume in epochs}
    how(server)
    until(start_agent(server, home), 60, "the agent")
    for volume, epoch in epochs.items():
        until(lambda: (now := record(volume))[0] > epoch and now[2], 90) or end(1, volume, "stays on one copy", *logs())
        resumed = server.name in record(volume) and server.blocks(volume).stat().st_ino == files[volume]
        if how == Server.stop and home == NEW and not resumed:
            end(1, f"{volume} was copied in full after a clean restart of {server.name}", *logs())
    check(f"{server.name} after a {how.__name__}, on {name_of(home)}")


def restart_relays(home, some=None):
    with release(home):
        for guest in some or guests:
            guest.disk.relay.terminate(), guest.disk.relay.wait(), guest.disk.connect()
    check(f"connect on {name_of(home)}")


def switch_over():
    for guest in guests:
        epoch, primary, _ = record(guest.volume)
        must(f"switchover {guest.volume} --server {primary} --epoch {epoch}")
        until(lambda: record(guest.volume)[0] > epoch, 30, "the switchover")
    check("switchovers")


def name_of(home):
    return "this release" if home == NEW else "0.7.0"


def name_writers():
    for guest in guests:
        must(f"cas {guest.volume} writers hosts")


def roll(home, options):
    version = sh(f"{home}/tidepool --version").split()[-1]
    must(f"rollout {options} --release {version} --timeout 90 -- bash install {home}")
    check(f"nodes on {name_of(home)}")


def finish():
    must("upgrade callers"), must("upgrade finish")
    time.sleep(22)  # Gates learn of the level within 20 s, and their guests then connect again.
    check("level 6")


def rolling():
    name_writers()
    CONTROL or roll(NEW, "--soak 0")
    restart_agent(s1, NEW)
    restart_relays(NEW, guests[:1])
    CONTROL or h1.address in (said := must("upgrade callers", 5)) or end(1, "a connect of 0.7.0 is not listed:", said)
    switch_over()
    restart_agent(s2, OLD, Server.kill)
    must("evacuate server:s3"), must("uncordon server:s3")
    check("s3 evacuated")
    restart_agent(s2, NEW)
    CONTROL or roll(OLD, "--back")
    for server in s1, s2:
        restart_agent(server, OLD)
    restart_relays(OLD, guests[:1])
    restart_relays(NEW)
    for server in s2, s1, s3:
        restart_agent(server, NEW)
    CONTROL or roll(NEW, "--soak 0")
    finish()
    restart_agent(SERVERS[record("va")[1]], NEW, Server.kill)


def cold():
    name_writers()
    for guest in guests:
        guest.patience = 120
    callers = [server.agent for server in SERVERS.values()] + [guest.disk.relay for guest in guests]
    for each in callers:
        each.terminate()
    for each in callers:
        each.wait()
    sh(f"bash install none {' '.join(NODES)} && bash install {NEW} {' '.join(NODES)}")
    until(lambda: t("read va", False).startswith("ok"), 90, "the nodes")
    for started in [start_agent(server, NEW) for server in SERVERS.values()]:
        until(started, 60, "the agents")
    restart_relays(NEW)
    for guest in guests:
        guest.patience = PATIENCE
    finish()
    restart_agent(SERVERS[record("va")[1]], NEW, Server.kill)


with release(OLD):
    s1, s2, s3, h1 = fleet()
    guests = [Guest(h1, "va", 8, "s1 s2"), Guest(h1, "vb", 4, "s2 s1"), Guest(h1, "vc", 4, "s3 s1")]
Path("install").write_text(INSTALL)
for name, node in zip(NODES, fleet.nodes):
    Path(f"{name}.pid").write_text(str(node.pid))
check(f"all on {name_of(OLD)}")
{"rolling": rolling, "cold": cold}[sys.argv[1]]()
end(0, f"{sys.argv[1]}: all {sum(guest.writes for guest in guests)} acknowledged writes are kept")
PY
done
