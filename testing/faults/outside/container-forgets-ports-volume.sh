#!/bin/bash
# A volume is deleted under a running guest, and its name is used again. connect starts at the same port with an empty /dev/shm,
# as in a new container. Right: the old guest writes nothing. CONTROL=1 has it name the first epoch in its export.
. "$(dirname "$0")/../pairs/inside.sh"
inside <<'PY'
from gray import *
s1, s2, h1 = fleet(servers=2)
create("vol", "8M")
disk = connect(h1, "vol")
"wrote" in qemu_io(disk, "write 0 4k") or end(2, "the first write")
export = "vol@" + str(s1.state("vol")["first_epoch"]) if CONTROL else "vol"
spawn("guest", f"{h1.inside} qemu-nbd -t -k {W}/guest.sock --image-opts driver=nbd,host=127.0.0.1,port={disk.port},export={export},reconnect-delay=600")
until(Path("guest.sock").exists, 30, "the guest")
disk.nbd = nbd.NBD()
disk.nbd.connect_unix(str(W / "guest.sock"))
disk.must_write("A")
t("delete vol")
disk.relay.wait()
create("vol", "8M")
sh("mount -t tmpfs tmpfs /dev/shm")
disk.connect()
"wrote" in qemu_io(disk, "write -P 78 0 4k") or end(2, "the new guest's write")
disk.write("O", seconds=20)
on_disk(s1, "vol") == "N" or end(1, "the old guest has written to the new volume")
end(0, "the old guest stays out")
PY
