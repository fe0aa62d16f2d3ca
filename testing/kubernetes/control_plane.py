"""A real etcd, API server, scheduler and controllers on loopback, with a kubeconfig of their own."""

import json
import secrets
import socket
import subprocess
import time
from collections.abc import Callable
from contextlib import ExitStack
from pathlib import Path
from typing import Any

CONTROLLERS = "daemonset,replicaset,disruption,serviceaccount,job,garbagecollector,persistentvolume-binder"


def until(what: str, condition: Callable[[], object]) -> None:
    deadline = time.monotonic() + 300
    while not condition():
        if time.monotonic() > deadline:
            raise TimeoutError(what)
        time.sleep(0.5)


def free_ports(count: int) -> list[int]:
    with ExitStack() as held:
        ports = [held.enter_context(socket.create_server(("127.0.0.1", 0))).getsockname()[1] for _ in range(count)]
    return ports


class ControlPlane:
    """Keeps its files in the working folder. All that it starts ends with the stack."""

    def __init__(self, stack: ExitStack) -> None:
        self.stack = stack
        etcd, peer, api = free_ports(3)
        token = secrets.token_hex()
        Path("tokens.csv").write_text(f"{token},admin,1,system:masters\n")
        subprocess.run("openssl genrsa -out key 2048".split(), check=True, capture_output=True)
        self.kubectl(f"config set-cluster own --server https://127.0.0.1:{api} --tls-server-name kubernetes")
        self.kubectl("config set clusters.own.certificate-authority certs/apiserver.crt")
        self.kubectl(f"config set-credentials own --token {token}")
        self.kubectl("config set-context own --cluster own --user own")
        self.kubectl("config use-context own")
        store = f"http://127.0.0.1:{etcd}"
        self.serve(
            f"etcd --listen-client-urls {store} --advertise-client-urls {store} --listen-peer-urls http://127.0.0.1:{peer}"
        )
        self.serve(
            f"kube-apiserver --etcd-servers {store} --bind-address 127.0.0.1 --secure-port {api} --cert-dir certs"
            " --advertise-address 127.0.0.1 --endpoint-reconciler-type none --service-cluster-ip-range 127.255.0.0/24"
            " --service-account-key-file key --service-account-signing-key-file key"
            " --service-account-issuer https://localhost --token-auth-file tokens.csv --authorization-mode RBAC"
        )
        until("the API server answers", lambda: self.attempt("get --raw /readyz").returncode == 0)
        client = "--kubeconfig kubeconfig --leader-elect=false --secure-port 0"
        self.serve(f"kube-controller-manager {client} --controllers {CONTROLLERS}")
        # By default, a pod whose wake-up was missed waits as long as `until` does.
        self.serve(f"kube-scheduler {client} --pod-max-in-unschedulable-pods-duration 10s")
        until("the controllers run", lambda: self.attempt("get serviceaccount default").returncode == 0)

    def serve(self, command: str) -> None:
        self.start(command.split()[0], command.split())

    def start(self, name: str, command: list[str]) -> subprocess.Popen[bytes]:
        with open(f"{name}.log", "ab") as log:
            process = self.stack.enter_context(subprocess.Popen(command, stdout=log, stderr=log))
        self.stack.callback(process.kill)
        return process

    def attempt(self, words: str, *more: str, given: object = None) -> subprocess.CompletedProcess[str]:
        command = ["kubectl", "--kubeconfig", "kubeconfig", "--cache-dir", "cache", *words.split(), *more]
        return subprocess.run(command, input=json.dumps(given), capture_output=True, text=True)

    def kubectl(self, words: str, *more: str, given: object = None) -> str:
        result = self.attempt(words, *more, given=given)
        if result.returncode != 0:
            raise RuntimeError(f"kubectl {words}: {result.stderr}")
        return result.stdout

    def get(self, what: str) -> Any:
        return json.loads(self.kubectl(f"get {what} -o json"))

    def create(self, kind: str, name: str, **fields: object) -> None:
        fields.update(apiVersion="v1", kind=kind, metadata={"name": name})
        self.kubectl("create -f -", given=fields)
