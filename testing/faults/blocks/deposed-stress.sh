#!/bin/bash
# One host counts up in a volume's blocks, and another reads them, through faults that make takeovers hasty or false.
# In most rounds the reader stays with the old primary. SILENCE (one value for each server), SECONDS_TO_RUN, SEED and FAULTS tune it.
# Right: no read gives less than was acknowledged before it began, no I/O error, and both copies end the same. CONTROL=1 has no faults.
. "$(dirname "$0")/../pairs/inside.sh"
LIMIT=$((${SECONDS_TO_RUN:-120} + 300)) inside <<'PY'
from more import *
import collections, random
random.seed(int(os.environ.get("SEED", 1)))
Server.options = {f"s{i}": f"--silence {each}" for i, each in enumerate(os.environ.get("SILENCE", "1 1 1").split(), 1)}
s1, s2, s3, h1, h2 = fleet(hosts=2)
BLOCKS, count, wrong = 8, collections.Counter(), []
create("vol", "8M")
t("credential issue reader onlooker --prefix= --days 1 --out .")
t("cas vol readers onlooker")
acknowledged, sent = [0] * BLOCKS, [0] * BLOCKS
block = lambda number: struct.pack("Q", number) * 512

class Guest(threading.Thread):
    """A QEMU with reconnect-delay, behind its host's one `connect`."""
    def __init__(self, host, credential, options):
        super().__init__(daemon=True)
        self.host, self.credential, self.on, self.idle, self.done = host, credential, True, False, 0
        self.serve()
        until(Path(f"{host.name}.host/connect.sock").exists, 60, "connect")
        t(f"connect vol --attach {host.name}.host --listen 127.0.0.1:10809")
        spawn(f"{host.name}-qemu", f"{host.inside} qemu-nbd -t {options} -k {W}/{host.name}.sock --image-opts"
              " driver=nbd,host=127.0.0.1,port=10809,export=vol,reconnect-delay=600")
        until(Path(f"{host.name}.sock").exists, 60, "the host's QEMU")
        time.sleep(0.1)
        self.nbd = nbd.NBD()
        self.nbd.connect_unix(f"{host.name}.sock")
        self.start()
    def serve(self):
        self.relay = spawn(self.host.name, f"{self.host.inside} {ROOT}/tidepool connect --serve {self.host.name}.host --cluster {self.credential}.credential")
    def run(self):
        while True:
            self.idle = not self.on
            if not self.idle:
                try:
                    self.request(self.done % BLOCKS)
                except nbd.Error as error:
                    wrong.append(f"{self.host.name}: {error}")
                self.done += 1
            time.sleep(0.02)
    def request(self, at):
        if self.host is h1:
            sent[at] += 1
            self.nbd.pwrite(block(sent[at]), at * 4096)
            acknowledged[at] = sent[at]
        least = acknowledged[at]
        number, = struct.unpack_from("Q", self.nbd.pread(4096, at * 4096))
        least <= number <= sent[at] or wrong.append(f"{self.host.name} read {number} after {least} was acknowledged")

guests = writer, reader = Guest(h1, "hosts", ""), Guest(h2, "onlooker", "-r")
nap = lambda most: time.sleep(random.random() * most)
def rule(machine, into, out="accept"): machine.heal(); machine.cut(into, out)
def overtaken(seconds=6):
    done = writer.done
    until(lambda: writer.done > done + 40, seconds)
def island(p, q):
    """The secondary is told that its primary's process is gone, and the reader hears of no other."""
    for one, other in (p, h2), (h2, p):
        rule(one, f"iifname eth0 ip saddr != {other.address} udp dport 7500 reject; iifname eth0 ip saddr != {other.address} drop",
             f"oifname eth0 ip daddr != {other.address} meta l4proto != icmp drop")
    overtaken()
    count["islands overtaken"] += record("vol")[1] != p.name
def deposed(p, q):
    """An operator promotes. The two still reach each other, and only the primary does not hear of it."""
    for one in p, h2: rule(one, "ip saddr 127.0.2.2 drop")
    t(f"promote vol --server {q.name} --epoch {record('vol')[0]}", False)
    overtaken()
def paused(p, q):
    rule(h2, f"iifname eth0 ip saddr != {p.address} drop")
    rule(p, "ip saddr 127.0.2.2 drop")
    some = random.choice([p.processes(), [p.agent.pid]])
    send(signal.SIGSTOP, some)
    t(f"promote vol --server {q.name} --epoch {record('vol')[0]}", False)
    overtaken()
    send(signal.SIGCONT, some); time.sleep(1)
def refusal(p, q): rule(random.choice([p, q]), "udp dport 7500 reject"); nap(3)
def one_side(p, q):
    one, other = random.sample([p, q], 2)
    rule(one, f"ip saddr {other.address} {random.choice(['', 'meta l4proto udp', 'meta l4proto tcp'])} drop"); nap(7)
def crash(p, q):
    server = random.choice([p, q])
    send(signal.SIGKILL, random.choice([server.processes(), [server.agent.pid]])); server.agent.wait(); nap(2); server.start()
def relay(p, q):
    guest = random.choice(guests)
    guest.relay.kill(); guest.relay.wait(); guest.serve()
    nap(2); random.choice([crash, refusal, switch])(p, q)
def switch(p, q): t(f"switchover vol --server {p.name} --epoch {record('vol')[0]}", False)
def move(p, q):
    third, = {s1, s2, s3} - {p, q}
    mover = spawn("move", f"{ROOT}/tidepool move vol {third.name} --patience 20")
    count["hand-overs hit"] += bool(until(lambda: (p.state("vol") or {}).get("mirror") == third.name, 20, step=0.001))
    random.choice([crash, refusal, one_side, island])(p, random.choice([q, third]))
    mover.kill()
def rested(p, q):
    for guest in guests: guest.on = False
    time.sleep(10)
    threading.Timer(random.random(), lambda: [setattr(guest, "on", True) for guest in guests]).start()
    random.choice([island, deposed, crash, one_side])(p, q); time.sleep(1)

faults = [globals()[name] for name in os.environ.get("FAULTS", "island deposed paused refusal one_side crash relay move rested").split()]
stop, turns = time.time() + int(os.environ.get("SECONDS_TO_RUN", 120)), []
while time.time() < stop and not wrong:
    _, p, q = pair("vol", seconds=150)
    turns = turns or random.sample(faults, len(faults))
    fault = turns.pop()
    CONTROL or fault(p, q)
    count[fault.__name__] += 1
    for machine in MACHINES: machine.heal()
    healed = time.time()
    for guest in guests:
        done = guest.done
        until(lambda: guest.done > done + BLOCKS, 150) or wrong.append(f"{guest.host.name} hangs")
    waited = time.time() - healed
    until(lambda: record("vol")[2], 150) or wrong.append("it stays on one copy")
    writer.on = False
    until(lambda: writer.idle, 150) or wrong.append("the writer hangs")
    before, model = record("vol"), b"".join(map(block, acknowledged))
    bad = [name for name in before[1:] if name and not SERVERS[name].blocks("vol").read_bytes().startswith(model)]
    if bad and record("vol") == before:
        wrong.append(f"the file of {bad} differs in {before}")
    writer.on, writer.idle = True, False
    say(fault.__name__, before, f"guests were served {waited:.1f} s after it")
end(int(bool(wrong)), wrong[:8], dict(count), f"{writer.done} writes, {reader.done} reads by the other host")
PY
