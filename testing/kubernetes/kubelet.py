"""Stands in for the kubelets: runs each pod's command as a plain process, and reports what its readiness probe says.

A machine is a folder and a loopback address. Images, users, limits and init containers are not tried.
"""

import base64
import json
import os
import re
import ssl
import subprocess
from http.client import HTTPConnection, HTTPSConnection
from pathlib import Path
from typing import Any

from control_plane import ControlPlane


class Kubelet:
    def __init__(self, plane: ControlPlane, addresses: dict[str, str]) -> None:
        self.plane = plane
        self.addresses = addresses
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        self.reported: dict[str, object] = {}

    def sync(self) -> list[Any]:
        """Makes one pass over the scheduled pods, and returns those that are ready."""
        return [pod for pod in self.plane.get("pods")["items"] if "nodeName" in pod["spec"] and self.tend(pod)]

    def reap(self) -> None:
        """Ends the pods that are being deleted, and starts none."""
        for pod in self.plane.get("pods")["items"]:
            if "deletionTimestamp" in pod["metadata"]:
                self.tend(pod)

    def tend(self, pod: Any) -> bool:
        name = pod["metadata"]["name"]
        if "deletionTimestamp" in pod["metadata"]:
            if name in self.processes:
                self.processes[name].terminate()
                self.processes[name].wait()
            self.plane.kubectl(f"delete pod {name} --force --ignore-not-found")
            return False
        if name not in self.processes:
            self.processes[name] = self.plane.start(name, self.command(pod["spec"]))
        code = self.processes[name].poll()
        ready = code is None and self.probe(pod["spec"], "readinessProbe")
        phase = {None: "Running", 0: "Succeeded"}.get(code, "Failed")
        status = {"phase": phase, "conditions": [{"type": "Ready", "status": str(ready)}]}
        if self.reported.get(name) != status:
            self.plane.kubectl(f"patch pod {name} --subresource status -p", json.dumps({"status": status}))
            self.reported[name] = status
        return ready

    def command(self, spec: Any) -> list[str]:
        machine = spec["nodeName"]
        (container,) = spec["containers"]
        volumes = {volume["name"]: volume for volume in spec["volumes"]}
        for mount in container["volumeMounts"]:
            self.mount(volumes[mount["name"]], Path(machine + mount["mountPath"]))

        def local(word: str) -> str:
            word = word.replace("$(MACHINE)", machine).replace("0.0.0.0", self.addresses[machine])
            word = word.replace("group=7400", f"group={os.getgid()}")
            return re.sub("(^|=)/", rf"\1{Path.cwd()}/{machine}/", word)

        settings = [local(f"{each['name']}={each['value']}") for each in container["env"] if "value" in each]
        (program,) = container.get("command", ["/opt/tidepool/tidepool"])
        return ["env", *settings, f"{Path.cwd()}{program}", *map(local, container["args"])]

    def mount(self, volume: Any, folder: Path) -> None:
        folder.mkdir(parents=True, exist_ok=True)
        if "configMap" in volume:
            for name, text in self.plane.get(f"configmap {volume['configMap']['name']}")["data"].items():
                (folder / name).write_text(text)
        if "secret" in volume:
            for name, text in self.plane.get(f"secret {volume['secret']['secretName']}")["data"].items():
                (folder / name).unlink(missing_ok=True)
                (folder / name).write_bytes(base64.b64decode(text))
                (folder / name).chmod(volume["secret"]["defaultMode"])

    def probe(self, spec: Any, kind: str) -> bool:
        if kind not in spec["containers"][0]:
            return True
        request = spec["containers"][0][kind]["httpGet"]
        host = f"{self.addresses[spec['nodeName']]}:{request['port']}"
        connection = HTTPConnection(host, timeout=10)
        if request["scheme"] == "HTTPS":
            connection = HTTPSConnection(host, timeout=10, context=ssl.create_default_context(cafile="cluster.crt"))
        try:
            connection.request("GET", request["path"])
            return connection.getresponse().status == 200
        except (ConnectionError, TimeoutError):
            return False
        finally:
            connection.close()
