#!/usr/bin/env bash
# One caller opens 2,100 gRPC health watches at a node that is not serving, as it was never founded. Another then opens one.
# Right: that one hears NOT_SERVING. Clients take UNIMPLEMENTED for healthy. It needs python3-h2.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.sh"
fleet 7
start n1
until curl -s http://127.0.1.1:7400/healthz | grep -q ok; do
  ((SECONDS < 60)) || broken "n1 did not start"
  sleep 0.5
done
/usr/bin/python3 - <<'PY'
import os, socket, ssl, sys
import h2.connection, h2.events
def watcher():
    tls = ssl.create_default_context(cafile=os.environ["W"] + "/cluster.crt")
    tls.set_alpn_protocols(["h2"])
    wire = tls.wrap_socket(socket.create_connection(("127.0.1.1", 7400), 20), server_hostname="127.0.1.1")
    conn = h2.connection.H2Connection()
    conn.initiate_connection()
    def watch():
        stream = conn.get_next_available_stream_id()
        conn.send_headers(stream, [(":method", "POST"), (":scheme", "https"), (":authority", "n1"),
                                   (":path", "/grpc.health.v1.Health/Watch"), ("content-type", "application/grpc")])
        conn.send_data(stream, bytes(5), end_stream=True)
        while True:
            wire.sendall(conn.data_to_send())
            for event in conn.receive_data(wire.recv(65536)):
                if getattr(event, "stream_id", 0) != stream: continue
                if isinstance(event, h2.events.DataReceived): return f"status {event.data[-1]}"
                if b"grpc-status" in dict(getattr(event, "headers", [])): return f"error {dict(event.headers)[b'grpc-status']}"
    return watch
crowd = watcher()
print("the crowd heard", sorted({crowd() for _ in range(2100)}))
other = watcher()()
print("the other heard", other)
sys.exit(0 if other == "status 2" else "BUG: it was not told NOT_SERVING")
PY
