"""Follows docs/kubernetes.md with the archive that `mvn package` left, on a real control plane and real Tidepool processes.

Each guard is then taken away, and its check must fail. Needs etcd, kubectl, the three kube- servers and openssl.
"""

import json
import os
import random
import shutil
import signal
import subprocess
import tempfile
import time
from collections.abc import Callable
from contextlib import ExitStack
from pathlib import Path
from typing import Any

from control_plane import ControlPlane, until
from kubelet import Kubelet

CHECKOUT = Path(__file__).resolve().parents[2]
MACHINES = [f"m{number}" for number in range(1, 8)]
BEGAN = time.monotonic()


def step(text: str) -> None:
    print(f"== {text} (at {time.monotonic() - BEGAN:.0f} s)", flush=True)


def tidepool(words: str) -> None:
    subprocess.run(["opt/tidepool/tidepool", *words.split(), "--cluster", "cluster"], check=True)


def must_fail(check: Callable[[], None]) -> None:
    try:
        check()
    except AssertionError as failure:
        print(f"fails, as it should: {failure}")
    else:
        raise AssertionError("the check passes without its guard")


class Trial:
    def __init__(self, plane: ControlPlane) -> None:
        self.plane = plane
        self.kubectl = plane.kubectl
        network = f"127.{random.randint(1, 250)}.{random.randint(1, 250)}"
        self.kubelet = Kubelet(plane, {machine: f"{network}.{machine[1:]}" for machine in MACHINES})

    def apply(self, manifest: str) -> None:
        self.kubectl(f"apply --validate=strict -f opt/tidepool/container/{manifest}.yml")

    def pods(self, app: str, machine: str) -> list[Any]:
        found = self.plane.get(f"pods -l app={app} --field-selector spec.nodeName={machine}")["items"]
        return [pod for pod in found if "deletionTimestamp" not in pod["metadata"]]

    def await_ready(self, count: int, app: str = "tidepool") -> None:
        until(
            f"{count} pods of {app} are ready",
            lambda: sum(pod["metadata"]["labels"]["app"] == app for pod in self.kubelet.sync()) == count,
        )

    def await_budget(self, healthy: int) -> None:
        self.await_ready(healthy)
        until("the budget follows", lambda: self.plane.get("pdb tidepool")["status"]["currentHealthy"] == healthy)

    def deploy_nodes(self) -> None:
        for machine in MACHINES:
            self.plane.create("Node", machine, status={"allocatable": {"cpu": "8", "memory": "16Gi", "pods": "100"}})
            self.kubectl(f"label node {machine} tidepool=node kubernetes.io/hostname={machine}")
        self.kubectl("taint node --all node.kubernetes.io/not-ready-")
        rows = [f"{name},z1,r{name},{name},{address}:7400\n" for name, address in self.kubelet.addresses.items()]
        Path("nodes.csv").write_text("node,zone,rack,machine,address\n" + "".join(rows))
        Path("servers.csv").write_text("server,zone,rack\nm6,z1,rm6\nm7,z1,rm7\n")
        tidepool("init nodes.csv --no-wait --max-volumes 10000")
        self.kubectl("create configmap tidepool-nodes --from-file nodes.csv")
        self.kubectl("create secret generic tidepool-cluster --from-file cluster --from-file cluster.authority")
        self.apply("kubernetes")
        self.kubectl("scale replicaset tidepool --replicas 7")
        self.apply("kubernetes")
        assert self.plane.get("replicaset tidepool")["spec"]["replicas"] == 7, "a second apply stops nodes"
        until("each machine has a pod", lambda: all(self.pods("tidepool", machine) for machine in MACHINES))
        assert not self.kubelet.sync(), "a node is ready before the cluster is founded"
        tidepool("init nodes.csv --servers servers.csv --timeout 300")
        tidepool("create vol-1 m6 m7")
        self.await_budget(7)

    def agent_promotes(self) -> None:
        tidepool("credential issue server m7 --days 90 --out m7/etc/tidepool-agent")
        self.kubectl("label node m7 tidepool-agent=server")
        self.apply("kubernetes-agent")
        self.await_ready(1, "tidepool-agent")
        call = "curl -fsS --unix-socket m7/run/tidepool-agent/agent.sock http://agent/v1/promote --json".split()
        subprocess.run([*call, json.dumps({"volume": "vol-1", "server": "m7", "epoch": 1})], check=True)
        tidepool("check vol-1 --server m7 --epoch 2")

    def job_backs_up(self) -> None:
        tidepool("credential issue backup backup --days 365")
        self.kubectl("create secret generic tidepool-backup --from-file backup.credential")
        disk = {"capacity": {"storage": "20Gi"}, "accessModes": ["ReadWriteOnce"], "hostPath": {"path": "/backups"}}
        self.plane.create("PersistentVolume", "disk", spec=dict(disk, storageClassName="tidepool-backups"))
        self.apply("kubernetes-backup")
        self.kubectl("create job first --from cronjob/tidepool-backup")

        def has_succeeded() -> bool:
            self.kubelet.sync()
            status = self.plane.get("job first")["status"]
            assert "failed" not in status, "the backup failed"
            return "succeeded" in status

        until("the backup ends", has_succeeded)
        (backup,) = Path().glob("m?/backups/*.tpb")
        tidepool(f"restore {backup}")

    def drain_passes(self, machine: str) -> bool:
        log = Path(f"drain-{machine}.log")
        log.unlink(missing_ok=True)
        command = f"kubectl --kubeconfig kubeconfig --cache-dir cache drain {machine} --ignore-daemonsets"
        drain = self.plane.start(log.stem, command.split())

        def is_decided() -> bool:
            self.kubelet.sync()
            return drain.poll() is not None or "disruption budget" in log.read_text()

        until("the drain ends or is refused", is_decided)
        drain.kill()
        if drain.wait() > 0:
            raise RuntimeError(log.read_text())
        return drain.returncode == 0

    def drain_waits(self) -> None:
        passed = self.drain_passes("m3")
        self.kubectl("uncordon m3")
        assert not passed, "a drain passed a second machine"

    def drains_go_one_by_one(self) -> None:
        assert self.drain_passes("m1"), "a safe drain was refused"
        self.drain_waits()

        step("the machine reboots, and its node runs but is not ready")
        marks = Path("m1/marks").resolve()
        shutil.rmtree(marks)
        marks.mkdir()
        others = [self.kubelet.processes[self.pods("tidepool", each)[0]["metadata"]["name"]] for each in MACHINES[1:]]
        self.kubectl("uncordon m1")
        until("its pod is back", lambda: self.pods("tidepool", "m1"))
        (pod,) = self.pods("tidepool", "m1")
        for process in others:
            process.send_signal(signal.SIGSTOP)
        self.kubelet.tend(pod)
        until("the node runs", lambda: self.kubelet.probe(pod["spec"], "livenessProbe"))
        assert not self.kubelet.tend(pod), "a node is ready before it has rejoined its cells"
        eviction = {
            "apiVersion": "policy/v1",
            "kind": "Eviction",
            "metadata": self.pods("tidepool", "m2")[0]["metadata"],
        }
        path = f"/api/v1/namespaces/default/pods/{eviction['metadata']['name']}/eviction"
        assert "disruption budget" in self.plane.attempt(f"create --raw {path} -f -", given=eviction).stderr
        for process in others:
            process.send_signal(signal.SIGCONT)

        step("once it is ready, the next drain passes")
        self.await_budget(7)
        assert self.drain_passes("m2"), "a safe drain was refused"
        self.drain_waits()

    def survives_preemption(self, app: str, memory: str) -> None:
        """The application fits on the machine if that pod goes."""
        container = {"name": "app", "image": "app", "resources": {"requests": {"memory": memory}}}
        place = {"kubernetes.io/hostname": "m7"}
        self.plane.create(
            "Pod", "app", spec={"priorityClassName": "app", "nodeSelector": place, "containers": [container]}
        )
        until("the scheduler has decided", lambda: self.plane.get("pod app")["status"].get("conditions"))
        if "nominatedNodeName" in self.plane.get("pod app")["status"]:
            until("its victim goes", lambda: not self.pods(app, "m7"))
        stays = self.pods(app, "m7")
        self.kubectl("delete pod app --force")
        assert stays, f"an application evicted the pod of {app}"

    def survives_lost_control_plane(self) -> None:
        (pod,) = self.pods("tidepool", "m7")
        for taint in "not-ready", "unreachable":
            (toleration,) = [each for each in pod["spec"]["tolerations"] if each["key"].endswith(taint)]
            assert "tolerationSeconds" not in toleration, f"a machine that is {taint} loses its node"

    def remove(self, field: str, kind: str, app: str) -> None:
        """No old pod may meet a new one. It would preempt that, and a victim holds its machine until a kubelet ends it."""
        controller = self.plane.get(f"{kind} {app}")
        del controller["spec"]["template"]["spec"][field]
        self.kubectl(f"delete {kind} {app} --cascade=foreground --wait=false")

        def is_gone() -> bool:
            self.kubelet.reap()
            return not self.kubectl(f"get {kind} {app} --ignore-not-found") and not self.plane.get(pods)["items"]

        pods = f"pods -l app={app}"
        until("the old pods are gone", is_gone)
        self.kubectl("create -f -", given=dict(controller, metadata={"name": app}))
        until("the pod is made anew", lambda: self.pods(app, "m7"))

    def run(self) -> None:
        # Long before its use, as the API server admits pods by a cache of the classes.
        self.kubectl("create priorityclass app --value 1000000000")
        step("the nodes found a cluster")
        self.deploy_nodes()
        step("an agent promotes")
        self.agent_promotes()
        step("the timer's job takes a backup")
        self.job_backs_up()
        step("drains pass one machine at a time")
        self.drains_go_one_by_one()
        step("neither an application nor a cut evicts a pod")
        self.survives_preemption("tidepool-agent", "14Gi")
        self.survives_preemption("tidepool", "15Gi")
        self.survives_lost_control_plane()

        step("without the budget")
        self.kubectl("delete pdb tidepool")
        must_fail(self.drain_waits)
        step("without the agent's priority")
        self.remove("priorityClassName", "daemonset", "tidepool-agent")
        must_fail(lambda: self.survives_preemption("tidepool-agent", "14Gi"))
        step("without the node's priority")
        self.remove("priorityClassName", "replicaset", "tidepool")
        must_fail(lambda: self.survives_preemption("tidepool", "15Gi"))
        step("without the tolerations")
        self.remove("tolerations", "replicaset", "tidepool")
        must_fail(self.survives_lost_control_plane)
        step("passed")


def main() -> None:
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    with ExitStack() as stack:
        os.chdir(stack.enter_context(tempfile.TemporaryDirectory()))
        Path().chmod(0o710)  # The socket's group must reach it.
        marks = Path(stack.enter_context(tempfile.TemporaryDirectory(dir="/dev/shm")))
        for machine in MACHINES:
            (marks / machine).mkdir()
            Path(machine, "var/lib/tidepool", machine).mkdir(0o700, parents=True)
            Path(machine, "marks").symlink_to(marks / machine)
        (archive,) = CHECKOUT.glob("packaging/target/tidepool-*.tar.gz")
        Path("opt/tidepool").mkdir(parents=True)
        subprocess.run(["tar", "-xzf", archive, "-C", "opt/tidepool", "--strip-components=1"], check=True)
        subprocess.run(["opt/tidepool/tidepool", "archive-classes"], check=True, capture_output=True)
        try:
            Trial(ControlPlane(stack)).run()
        except Exception:
            subprocess.run(["tail", "-n", "8", *Path().glob("*.log")])
            subprocess.run("kubectl --kubeconfig kubeconfig --cache-dir cache get pods -o wide".split())
            raise


if __name__ == "__main__":
    main()
