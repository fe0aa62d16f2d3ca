#!/usr/bin/env bash
# K5. Run A of `recover catalog` is suspended just before it makes its first shard. Run B, with --take-over, is suspended
# at the same point. A resumes, makes that one shard and stops. Volumes are created. B resumes and ends with 0.
# (jdb only aims the two pauses; the programs are unchanged.)
# Right: each volume whose creation was confirmed is still found, and has one primary in each epoch.
# CONTROL=1: A is killed, as --take-over says, and the volumes are created after B.
LIMIT=400
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../disks.sh"
. "$(dirname "$0")/common.sh"
fleet 7
for n in $nodes; do start $n; done
found 5
tokens
whole 40 || fail whole
crash n1 n2 n3 n4
for i in 8 9 10 11; do echo "n$i,z,r$((i % 3)),m$i,127.0.1.$i:7400" >>"$W/nodes.csv"; done
for i in 8 9 10 11; do start n$i; done
for i in {1..60}; do
  [[ $(t status 2>/dev/null | grep -c '^n\(8\|9\|10\|11\) ') == 4 ]] && break
  sleep 1
done
again 60 remove --lost --accept-loss n1 n2 n3 n4
again 30 seeds
python3 - <<'PY'
from api import *
import subprocess as sp, concurrent.futures as cf
op = token("op")
def held(port, *more):
    env = dict(os.environ, TIDEPOOL_JAVA_OPTS="-agentlib:jdwp=transport=dt_socket,server=y,suspend=y,address=127.0.0.1:%d" % port)
    run = sp.Popen(["./tidepool", "recover", "catalog", "--accept-loss", *more], env=env, stdout=sp.PIPE, stderr=sp.STDOUT, text=True)
    run.stdout.readline()
    jdb = sp.Popen(["jdb", "-connect", "com.sun.jdi.SocketAttach:hostname=127.0.0.1,port=%d" % port], stdin=sp.PIPE, stdout=sp.PIPE, stderr=sp.STDOUT, bufsize=0)
    def until(text, seen=b""):
        while text not in seen:
            part = jdb.stdout.read(4096)
            if not part: print("set-up failed", seen, run.stdout.read()); sys.exit(2)
            seen += part
    until(b"main[1]"); jdb.stdin.write(b"stop in dev.tidepool.recovery.ShardRebuild.keys\ncont\n"); until(b"Breakpoint hit")
    return run, jdb
def resume(name, run, jdb):
    jdb.stdin.write(b"clear dev.tidepool.recovery.ShardRebuild.keys\nexit\n")
    said = run.stdout.read(); print(name, "exits with", run.wait(), said.strip().splitlines()[:1], flush=True)
def cli(*a):
    done = sp.run(["./tidepool", *a], capture_output=True, text=True); return (done.stdout + done.stderr).strip()
def create_some():
    def one(name): return name if call(node(5), op, "create", dict(volume=name, primary="s1", secondary="s2"), ms=4000)[0] == 200 else None
    with cf.ThreadPoolExecutor(200) as pool: return [name for name in pool.map(one, ["w%d" % i for i in range(200)]) if name]
a = held(5005); print("A is suspended", flush=True)
if CONTROL: a[0].kill()
b = held(5006, "--take-over"); print("B has taken over, and is suspended", flush=True)
if CONTROL: resume("B", *b)
else: resume("A", *a)
time.sleep(2); made = create_some()
if not made: print("set-up failed: nothing was created"); sys.exit(2)
w = made[0]; print(len(made), "creations were confirmed")
epoch = int(must(node(5), op, "read", dict(volume=w))[1]["record"]["epoch"])
print("put:", must(node(5), op, "put", dict(volume=w, server="s1", epoch=epoch, key="k", value="v"), key=key()))
print("promote s2:", cli("promote", w, "--server", "s2", "--epoch", str(epoch)))
if not CONTROL: resume("B", *b)
time.sleep(2); said = cli("read", w); print("read", w + ":", said)
if "epoch" in said: sys.exit(0)
print("create again:", cli("create", w, "s1", "s2"))
print("promote s1:", cli("promote", w, "--server", "s1", "--epoch", str(epoch)))
sys.exit(1)
PY
