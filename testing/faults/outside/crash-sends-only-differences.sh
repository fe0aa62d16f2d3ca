#!/bin/bash
# A full volume's secondary crashes. Its primary begins to copy to a third server over a slow link, and takes some writes.
# The secondary returns. Later the guest trims the volume, and the secondary loses its disk. MIB sets the size.
# Right: `status` shows the copying, neither return costs a tenth of the volume, and the copies are the same.
. "$(dirname "$0")/../pairs/inside.sh"
inside <<'PY'
from more import *
import filecmp
s1, s2, s3, h1 = fleet()
size = int(os.environ.get("MIB", 512)) * M
create("vol", f"{size // M}M")
disk = Disk(h1, "vol")
for offset in range(0, size, 16 * M):
    disk.must_write("A", offset, 16 * M)

def received():
    return json.loads(sh("ip -j -s link show to-s2"))[0]["stats64"]["tx"]["bytes"]

def returns(what, epoch):
    before, began = received(), time.time()
    s2.start()
    secondary = pair("vol", epoch, 150)[2]
    sent = received() - before
    say(f"{what}: two copies after {time.time() - began:.1f} s, for {sent / M:.1f} MiB")
    secondary is s2 and sent < size / 10 or end(1, "too much was sent, to", secondary.name)
    filecmp.cmp(s1.blocks("vol"), s2.blocks("vol"), False) or end(1, "the copies differ")

epoch, primary, _ = pair("vol")
primary is s1 or end(2, "s1 is not the primary")
speed(s1, "30mbit")
s2.kill()
for offset in range(0, size, size // 32):
    disk.must_write("B", offset + 512, 512)
until(lambda: "s1 is copying 1 volume" in t("status", False), 40, step=1) or end(1, "status shows no copying")
say(re.search(r"s1 is copying[^.]*", t("status", False))[0])
returns("after a crash", epoch)

speed(s1, None)
t("cordon server:s3")
began, room = time.time(), s1.blocks("vol").stat().st_blocks
disk.wait(disk.nbd.aio_trim(size - M, M), 120) == "ok" or end(1, "the trim fails")
say(f"the trim took {time.time() - began:.1f} s")
for each in s1, s2:
    with open(each.blocks("vol"), "rb") as file:
        ends = [letters(os.pread(file.fileno(), M, offset)) for offset in (0, size - M)]
    ends == ["AB", "0"] or end(1, "the trim missed on", each.name, ends)
    each.blocks("vol").stat().st_blocks >= room - 64 or end(1, "the trim gave up room on", each.name)
epoch = pair("vol")[0]
s2.kill()
shutil.rmtree(s2.data)
returns("after a trim", epoch)
end(0, "only what differs is sent")
PY
