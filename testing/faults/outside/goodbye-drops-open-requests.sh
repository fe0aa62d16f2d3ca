#!/bin/bash
# A host sends four reads, and NBD's request to disconnect right behind them. NBD says that a server must handle all
# outstanding requests before it closes. Right: all are answered, in each of 10 tries. CONTROL=1 awaits the answers first.
. "$(dirname "$0")/../pairs/inside.sh"
inside <<'PY'
from gray import *
s1, s2, h1 = fleet(servers=2)
create("vol", "8M")
disk = connect(h1, "vol")
"wrote" in qemu_io(disk, "write 0 4k") or end(2, "the first write")
pair("vol")
answered = 0
for _ in range(10):
    handle = opened(h1, disk.port, "vol") or end(2, "no connection")
    cookies = [handle.aio_pread(nbd.Buffer(4096), i * 4096) for i in range(4)]
    while CONTROL and handle.aio_in_flight():
        handle.poll(100)
    with contextlib.suppress(nbd.Error):
        handle.shutdown()
    for cookie in cookies:
        with contextlib.suppress(nbd.Error):
            answered += bool(handle.aio_command_completed(cookie))
say(answered, "of 40 reads were answered")
answered == 40 or end(1, "requests that came before the goodbye are dropped")
end(0, "every request is answered")
PY
