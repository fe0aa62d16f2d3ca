#!/bin/bash
# Three hosts have a volume open. The credential of one is revoked, and that of another expires.
# Right: within 25 s those two read nothing more, and the third reads on. CONTROL=1 ends no credential.
. "$(dirname "$0")/../pairs/inside.sh"
inside <<'PY'
from more import *
s1, s2, h1 = fleet(servers=2)
create("vol", "8M")
disk = Disk(h1, "vol")
disk.must_write("A")
pair("vol")
t("credential issue reader revoked --prefix= --days 1 --out .")
t("cas vol readers revoked,expired")
ends, guests = {"expired": (int(time.time()) // 60 + 2) * 60}, {}
# The command issues none for less than a day.
Path("Issue.java").write_text(f"""
    import dev.tidepool.transport.*; import java.nio.file.Path;
    class Issue {{ public static void main(String[] none) throws Exception {{
        var cluster = ClusterFile.read(Path.of("cluster"));
        var end = java.time.Instant.ofEpochSecond({ends["expired"] + 86400 * CONTROL}L);
        CredentialFile.of(cluster, Credential.issue(cluster, dev.tidepool.env.Role.READER, "expired", 0, end)).write(Path.of("expired.credential"));
    }} }}""")
sh(f"java -cp {ROOT}/cli/target/tidepool.jar Issue.java")
for port, name in enumerate(("revoked", "expired"), 10809):
    spawn(name, f"{ROOT}/tidepool connect vol --listen 127.0.0.1:{port} --cluster {name}.credential")
    until(lambda: sh(f"ss -Hltn sport = {port}"), 60, "connect to listen")
    guests[name] = nbd.NBD()
    guests[name].set_export_name("vol")
    guests[name].connect_tcp("127.0.0.1", str(port))
    letters(guests[name].pread(4096, 0)) == "A" or end(2, name, "cannot read")
CONTROL or t("credential revoke reader revoked")
ends["revoked"], last = time.time(), {}
while time.time() < ends["expired"] + 30:
    for name, guest in guests.items():
        with contextlib.suppress(nbd.Error):
            guest.pread(4096, 0)
            last[name] = time.time()
    time.sleep(0.2)
late = {name: round(last.get(name, ends[name]) - ends[name]) for name in guests}
say("seconds from each end to the last read:", late)
disk.read() == "A" or end(1, "the third host was shut out too")
all((each > 25) == CONTROL for each in late.values()) or end(1, "a connection did not follow its credential")
end(0, "each connection followed its credential")
PY
