#!/bin/bash
# A guest that never connects again writes and reads, 16 requests at a time, through a switchover, a stop, a kill and a restart
# of the only copy. Right: no request fails, and every read gives the last acknowledged write.
. "$(dirname "$0")/../pairs/inside.sh"
inside <<'PY'
from gray import *
s1, s2, h1 = fleet(servers=2)
create("vol", "64M")
disk, rounds, waits = plain_disk(h1, "vol"), [0], [0]


def work():
    while True:
        letter, began = chr(65 + rounds[0] % 26), time.time()
        places = [(4 * M * i, random.choice((4096, 65536, M))) for i in range(16)]
        got = {disk.wait(cookie, 60) for cookie in [disk.begin_write(letter, *each) for each in places]}
        got == {"ok"} or end(1, "writes gave", got)
        got = {disk.end_read(begun, 60) for begun in [disk.begin_read(*each) for each in places]}
        got == {letter} or end(1, f"after writes of {letter}, reads gave", got)
        rounds[0] += 1
        waits.append(time.time() - began)


def goes_on(fault):
    before = rounds[0]
    until(lambda: rounds[0] > before + 3, 60) or end(1, "the guest hangs after", fault)
    say(f"{fault}: the longest round took {max(waits):.1f} s")
    waits.clear()


threading.excepthook = lambda failure: end(1, "the guest's connection broke:", failure.exc_value)
threading.Thread(target=work, daemon=True).start()
epoch, primary, _ = pair("vol")
goes_on("the start")
t(f"switchover vol --server {primary.name} --epoch {epoch}")
epoch, primary, _ = pair("vol", epoch)
goes_on("a switchover")
primary.stop()
goes_on("a stop")
primary.start()
epoch, primary, secondary = pair("vol", epoch, 80)
primary.kill()
goes_on("a kill")
secondary.kill(), secondary.start()
goes_on("a restart of the only copy")
end(0, f"{rounds[0]} rounds had no error")
PY
