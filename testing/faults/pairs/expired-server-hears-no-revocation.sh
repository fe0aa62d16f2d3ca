#!/bin/bash
# The primary's own credential expires, and a host's is then revoked. Right: within 25 s that host reads nothing more, and
# another goes on at the secondary. CONTROL=1 gives the primary a credential that lasts.
. "$(dirname "$0")/inside.sh"
inside <<'PY'
from more import *
s1, s2, h1 = fleet(servers=2)
s1.stop(), shutil.rmtree(s1.data), os.remove("s1.credential")
expiry = (int(time.time() + 30) // 60 + 1) * 60
# The command issues none for less than a day.
Path("Issue.java").write_text(f"""
    import dev.tidepool.transport.*; import java.nio.file.Path;
    class Issue {{ public static void main(String[] none) throws Exception {{
        var cluster = ClusterFile.read(Path.of("cluster"));
        var end = java.time.Instant.ofEpochSecond({expiry + 86400 * CONTROL}L);
        CredentialFile.of(cluster, Credential.issue(cluster, dev.tidepool.env.Role.SERVER, "s1", 0, end)).write(Path.of("s1.credential"));
    }} }}""")
sh(f"java -cp {ROOT}/cli/target/tidepool.jar Issue.java")
s1.start()
until(lambda: s1.log(50).count("Supervising") == 2, 30, "the agent")
create("vol", "8M")
disk = Disk(h1, "vol")
disk.must_write("A")
pair("vol")[1] is s1 or end(2, "s1 is not the primary")
t("credential issue reader revoked --prefix= --days 1 --out .")
t("cas vol readers revoked")
spawn("revoked", f"{ROOT}/tidepool connect vol --listen 127.0.0.1:10809 --cluster revoked.credential")
until(lambda: sh("ss -Hltn sport = 10809"), 60, "connect to listen")
guest = nbd.NBD()
guest.set_export_name("vol"), guest.connect_tcp("127.0.0.1", "10809")
letters(guest.pread(4096, 0)) == "A" or end(2, "the second host cannot read")
time.sleep(max(0, expiry + 2 - time.time()))
t("credential revoke reader revoked")
revoked = last = time.time()
with contextlib.suppress(nbd.Error):
    while time.time() < revoked + 30:
        guest.pread(4096, 0)
        last = time.time()
        time.sleep(0.2)
got = disk.read()
say(f"its last read was {last - revoked:.0f} s after the revocation | the other host reads", got, record("vol"), s1.log(3))
last - revoked <= 25 or end(1, "a revoked host reads on")
got == "A" or end(1, "nobody serves the volume")
end(0, "it lost its connection in time")
PY
