#!/bin/bash
# A secondary's credential is revoked while a host writes. Right: it gets no block that is written over 25 s later.
# CONTROL=1 revokes it 40 s after the pair has fetched its keys, and not at once.
. "$(dirname "$0")/inside.sh"
inside <<'PY'
from more import *
s1, s2, s3, h1 = fleet(servers=3)
create("vol", "8M")
fetched = time.time()
disk = Disk(h1, "vol")
disk.must_write("A")
epoch, primary, secondary = pair("vol")
CONTROL and time.sleep(max(0, fetched + 40 - time.time()))
say(t(f"credential revoke server {secondary.name}"))
revoked, last = time.time(), 0
for letter in "BCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmn":
    began = time.time() - revoked
    disk.must_write(letter)
    if on_disk(secondary, "vol") != letter:
        break
    last = began
    time.sleep(2)
say(f"the last write that it got began {last:.0f} s after the revocation | record", record("vol"), primary.log(3))
last <= 25 or end(1, "a revoked server keeps its connection, and is sent new blocks")
end(0, "it lost its connection in time")
PY
