#!/usr/bin/env bash
# A caller with no token makes gRPC calls of unknown methods to a node, 100 at a time. It cancels each
# 10 ms later, and does not read its socket. After 30,000 calls it leaves the connection open, and goes on with another.
# Right: the node's memory for unread answers is bounded (it stops reading, or closes connections), so it grows by under 150 MB, and lives.
# CONTROL=1: the caller reads what the node sends.
# To be quick, the node has a heap of 256 MB. HEAP=1g is the default one.
export TIDEPOOL_API_SECURITY=PROXIED # tokens go over plain HTTP
LIMIT=${LIMIT:-290}
. "$(dirname "$0")/../lib.sh"

fleet 7
JVM=-Xmx${HEAP:-256m} start n1
for n in $nodes; do [[ $n == n1 ]] || start $n; done
found 1
for i in $(seq 100); do
  curl -s -o /dev/null http://127.0.1.1:7400/healthz && break
  sleep 0.2
done
python3 - "${pid[n1]}" <<'PY'
import os, socket, struct, subprocess, sys, threading, time
def frame(kind, flags, stream, body=b""): return struct.pack(">I", len(body))[1:] + struct.pack(">BBI", kind, flags, stream) + body
def size(n): return bytes([n]) if n < 127 else bytes([127, (n - 127) & 127 | 128, (n - 127) >> 7])
def head(i): return b"".join(b"\0" + size(len(name)) + name + size(len(value)) + value for name, value in [(b":method", b"POST"),
    (b":scheme", b"http"), (b":authority", b"node"), (b":path", b"/%d" % i + b"x" * 400), (b"content-type", b"application/grpc")])
def read(s):
    try:
        while s.recv(1 << 20): pass
    except OSError: pass
def megabytes():
    try: return next(int(line.split()[1]) >> 10 for line in open("/proc/%s/status" % sys.argv[1]) if "VmRSS" in line)
    except (OSError, StopIteration): return 0
start, calls, kept, before, most = time.time(), 0, [], megabytes(), 0
while time.time() < start + 190 and calls < 3_000_000 and (now := megabytes()):
    most = max(most, now)
    try:
        s = socket.create_connection(("127.0.1.1", 7400), 20); kept.append(s)
        s.sendall(b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n" + frame(4, 0, 0)); s.recv(65536); s.sendall(frame(4, 1, 0))
        if os.environ.get("CONTROL") == "1": threading.Thread(target=read, args=(s,), daemon=True).start()
        cancels = b""
        for first in range(1, 60_000, 200):
            batch = range(first, first + 200, 2); calls += 100
            s.sendall(cancels + b"".join(frame(1, 5, i, head(i)) for i in batch))
            cancels = b"".join(frame(3, 0, i, struct.pack(">I", 8)) for i in batch)
            time.sleep(0.01)
        s.sendall(cancels)
    except OSError: time.sleep(0.5)
print("%d calls on %d connections in %d s; n1 grew from %d to %d MB" % (calls, len(kept), time.time() - start, before, most))
print("with them still open, /healthz gives", subprocess.run("curl -s -m 10 -o /dev/null -w %{http_code} http://127.0.1.1:7400/healthz".split(), capture_output=True, text=True).stdout)
print(subprocess.run("./tidepool explain v1 | grep -w n1", shell=True, capture_output=True, text=True).stdout, end="")
sys.exit(1 if most > before + 150 else 0)
PY
rc=$?
grep -m1 -h OutOfMemory "$W/n1.log" | cut -c1-200
kill -0 "${pid[n1]}" 2>/dev/null && exit $rc
wait "${pid[n1]}"
echo "n1 exited with $?: $(tail -1 "$W/n1.log")"
exit 1
