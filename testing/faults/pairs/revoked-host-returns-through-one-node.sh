#!/bin/bash
# One of seven nodes reaches the storage servers, but neither the other nodes nor the operator. A writing host's credential
# is revoked, with exit status 0. Right: "A credential loses its open connections within 25 s of its revocation", as its
# primary reaches all seven nodes. CONTROL=1 cuts no node off.
. "$(dirname "$0")/inside.sh"
inside <<'PY'
from more import *
s1, s2, h1 = fleet(servers=2)
create("vol", "8M")
disk = Disk(h1, "vol")
disk.must_write("A")
pair("vol")
rules = "iifname lo udp dport 7406 drop; iifname lo udp sport 7406 drop"
CONTROL or sh(f"nft 'table ip lone {{ chain i {{ type filter hook input priority 0; {rules}; }}; }}'")
say(t("credential revoke reader hosts"))
revoked, written = time.time(), []
while time.time() < revoked + 75 and disk.write("B", seconds=revoked + 75 - time.time()) == "ok":
    written.append(round(time.time() - revoked))
    time.sleep(0.5)
late = [each for each in written if each > 25]
say("the primary has closed its gate", s1.log(200).count("its credential has ended"), "times")
late and end(1, f"the revoked host made {len(late)} writes from {late[0]} to {late[-1]} s after the revocation")
end(0, "it wrote nothing after", max(written, default=0), "s")
PY
