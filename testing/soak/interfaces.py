"""One try of a call, through the Java client, an agent, or a node's HTTP or gRPC."""

import http.client
import itertools
import json
import queue
import socket
import subprocess
import threading
import urllib.request
from pathlib import Path

from cluster import NODES, PORT, address
from history import Entry

INTERFACES = ("java", "agent", "agent-grpc", "http", "grpc")
HERE = Path(__file__).parent


class Helper:
    """A process that takes a call on each line, and answers each with a line of JSON that has the call's id."""

    def __init__(self, command: list[str | Path], log: Path) -> None:
        self._process = subprocess.Popen(
            command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=log.open("w"), text=True
        )
        self._waiting: dict[int, queue.SimpleQueue[Entry]] = {}
        self._lock = threading.Lock()
        threading.Thread(target=self._listen, daemon=True).start()

    def ask(self, number: int, line: str) -> Entry:
        assert self._process.stdin
        answer = self._waiting[number] = queue.SimpleQueue()
        with self._lock:
            print(line, file=self._process.stdin, flush=True)
        try:
            return answer.get(timeout=60)
        except queue.Empty:
            return {"outcome": "unknown", "reason": "hung"}

    def _listen(self) -> None:
        assert self._process.stdout
        for line in self._process.stdout:
            reply = json.loads(line)
            self._waiting.pop(reply.pop("id")).put(reply)


def api_form(call: Entry) -> tuple[str, Entry]:
    """The method and body of a call. The two transactions read the keys a and b, and one of them writes both."""
    body = {name: value for name, value in call.items() if name != "op"}
    if call["op"] == "write-both":
        body["expect"] = [{"key": body.pop("key"), "value": body.pop("expected")}]
        body["writes"] = [{"key": key, "value": call["value"]} for key in "ab"]
        del body["value"]
    if call["op"].endswith("-both"):
        return "transact", body | {"reads": ["a", "b"]}
    return call["op"], body


class Interfaces:
    def __init__(self, work: Path) -> None:
        proto = work / "tidepool.proto"
        direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        proto.write_bytes(direct.open(f"http://{address(NODES[0])}:{PORT}/tidepool.proto").read())
        lib = work / "build/lib"
        java = [
            "java",
            "-XX:TieredStopAtLevel=1",
            "-Xmx512m",
            "-XX:+UseSerialGC",
            # Soaks side by side have the same process ids, and Java would warn of their files among its replies.
            "-XX:-UsePerfData",
            f"-Djffi.boot.library.path={lib}/jni",
        ]
        self._java = Helper([*java, "-cp", lib / "tidepool.jar", HERE / "JavaCaller.java"], work / "java.log")
        self._grpc = Helper(["node", HERE / "grpc-caller.js", proto], work / "grpc.log")
        self._numbers = itertools.count()

    def java(self, credential: Path, server: str, call: Entry) -> Entry:
        number = next(self._numbers)
        words = call | {"id": number, "credential": credential, "bind": address(server)}
        return self._java.ask(number, "\t".join(f"{name}={value}" for name, value in words.items()))

    def grpc(self, party: str, call: Entry, headers: dict[str, str], seconds: float) -> Entry:
        number = next(self._numbers)
        method, body = api_form(call)
        target = f"{address(party)}:{PORT}" if party in NODES else f"unix:///dev/shm/{party}/agent.sock"
        line = {"id": number, "target": target, "method": method, "body": body, "headers": headers, "seconds": seconds}
        return self._grpc.ask(number, json.dumps(line))

    def http(self, party: str, call: Entry, headers: dict[str, str], seconds: float) -> Entry:
        method, body = api_form(call)
        connection = http.client.HTTPConnection(address(party), PORT, timeout=seconds)
        try:
            if party in NODES:
                connection.connect()
            else:
                connection.sock = socket.socket(socket.AF_UNIX)
                connection.sock.settimeout(seconds)
                connection.sock.connect(f"/dev/shm/{party}/agent.sock")
        except OSError:
            connection.close()
            return {"outcome": "not_applied", "reason": "no_connection"}
        try:
            more = {"Content-Type": "application/json", "Tidepool-Timeout-Ms": str(max(1, int(seconds * 900)))}
            connection.request("POST", f"/v1/{method}", json.dumps(body).encode(), headers | more)
            reply: Entry = json.loads(connection.getresponse().read())
            return reply
        except (OSError, http.client.HTTPException):
            return {"outcome": "unknown", "reason": "broken_connection"}
        finally:
            connection.close()
