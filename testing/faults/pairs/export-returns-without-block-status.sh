#!/bin/bash
# A guest's QEMU is connecting as a secondary returns from a clean restart. A proxy delays its last option, NBD_OPT_GO,
# until then, as a slow link would. The driver withdraws its export meanwhile, and makes it anew. QEMU's allocator
# hides the bug about one time in three, so there are eight tries.
# Right: the guest sees only a wait, and reads what was written. CONTROL=1 has the same delay, with no return in it.
. "$(dirname "$0")/inside.sh"
inside <<'PY'
from more import *
s1, s2, h1 = fleet(servers=2)
create("vol", "8M")
disk = Disk(h1, "vol")
disk.must_write("A", 0, M)
pair("vol")
Path("proxy.py").write_text(f"""
import os, socket, threading, time
def pump(source, sink):
    while data := source.recv(1 << 16):
        if b"IHAVEOPT\\0\\0\\0\\7" in data:
            open("held", "w").close()
            while not os.path.exists("go"):
                time.sleep(0.01)
        sink.sendall(data)
    sink.shutdown(socket.SHUT_RDWR)
listener = socket.create_server(("127.0.0.1", 10900))
while True:
    ends = listener.accept()[0], socket.create_connection(("127.0.0.1", {disk.port}))
    for way in ends, ends[::-1]:
        threading.Thread(target=pump, args=way).start()
""")
spawn("proxy", f"{h1.inside} python3 proxy.py")
until(lambda: sh(f"{h1.inside} ss -Hltn sport = 10900"), 20, "the proxy")
def bring_back():
    epoch = record("vol")[0]
    s2.start()
    pair("vol", epoch)
def delay():
    until(Path("held").exists, 20, "the guest's option")
    time.sleep(2) if CONTROL else bring_back()
    Path("go").touch()
Disk.ports, Disk.connect = iter([10900] * 8), lambda self: None
for _ in range(8):
    time.sleep(1)
    s2.stop()
    disk.must_write("B", 0, M)
    disk.qemu.kill(), disk.qemu.wait(), sh("rm -f held go 10900.sock")
    if CONTROL:
        bring_back()
    threading.Thread(target=delay).start()
    disk = Disk(h1, "vol")
    got = [disk.read(0, M)]
    if got != ["B"]:
        time.sleep(15)
        end(1, "reads of a healthy volume give", got + [disk.read(0, M)], "15 s apart, in", record("vol"))
    say("the guest reads B in", record("vol"))
end(0, "the guest reads its blocks")
PY
