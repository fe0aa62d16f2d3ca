"""Runs a manifest's pod as a kubelet would: each container on a fresh root, with the manifest's mounts, users and arguments.
The machine's own root is the folder `machine`. It needs python3-yaml."""
from rig import *
import shlex
import tempfile
import yaml


def make_image():
    lib = max(ROOT.glob(".tidepool/builds/*/tidepool.jar"), key=os.path.getmtime).parent
    sh(
        "mkdir -p layers && mount -t tmpfs tmpfs layers && cd layers && mkdir -p image/opt/tidepool image/etc && cd image"
        f" && cp {ROOT}/tidepool opt/tidepool && cp -r {lib} opt/tidepool/lib && cp {ROOT}/packaging/keep-backups opt/tidepool/lib"
        " && : >etc/fstab && (cat /etc/passwd; echo tidepool:x:7400:7400::/home/tidepool:/bin/sh) >etc/passwd"
        " && (cat /etc/group; echo tidepool:x:7400:) >etc/group && chmod -R a+rX ."
    )


def run_pod(manifest, machine, files):
    """`files` lists those of each Secret or ConfigMap. Gives the main container, or None if the pod did not get so far."""
    spec = list(yaml.safe_load_all((ROOT / "packaging/container" / manifest).read_text()))[-1]["spec"]
    spec = spec.get("jobTemplate", {"spec": spec})["spec"]["template"]["spec"]
    sources = {}
    for volume in spec["volumes"]:
        if path := volume.get("hostPath"):
            source = Path(f"machine{path['path']}")
            if path.get("type") == "DirectoryOrCreate":
                source.mkdir(parents=True, exist_ok=True)
            if not source.exists():
                return None
        else:
            source = tempfile.mkdtemp(dir="layers")
            sh(f"mkdir {source}/..1 && ln -s ..1 {source}/..data")
            for name in files.get(volume["name"], []):
                sh(
                    f"install -m {volume.get('secret', {}).get('defaultMode', 0o644):o} {name} {source}/..1 && ln -s ..data/{name} {source}"
                )
            sh(f"chgrp -R {spec['securityContext'].get('fsGroup', 0)} {source} && chmod 3777 {source}")
        sources[volume["name"]] = source
    for container in [*spec.get("initContainers", []), spec["containers"][0]]:
        top, who = tempfile.mkdtemp(dir="layers"), spec["securityContext"] | container.get("securityContext", {})
        lines = [
            f"mkdir {top}/u {top}/w {top}/r",
            f"mount -t overlay -o lowerdir=layers/image:/,upperdir={top}/u,workdir={top}/w o {top}/r",
            f"mount -t proc proc {top}/r/proc",
            f"mount --bind /dev {top}/r/dev",
            f"mount -t tmpfs shm {top}/r/dev/shm",
        ]
        for mount in container["volumeMounts"]:
            source, target = sources[mount["name"]], f"{top}/r{mount['mountPath']}"
            lines += [
                f"mkdir -p {target}" if os.path.isdir(source) else f"install -D /dev/null {target}",
                f"mount --rbind {source} {target}",
            ]
        words = [
            word.replace("$(MACHINE)", machine)
            for word in container.get("command", ["/opt/tidepool/tidepool"]) + container.get("args", [])
        ]
        env = [f"{each['name']}={each.get('value', machine)}" for each in container.get("env", [])]
        lines += [
            f"exec chroot --userspec={who['runAsUser']}:{who['runAsGroup']} {top}/r env -i PATH=$PATH {shlex.join(env + words)}"
        ]
        Path(f"{top}/run").write_text("\n".join(lines))
        process = spawn(container["name"], f"unshare --mount sh -e {top}/run")
        if container is not spec["containers"][0] and process.wait():
            return None
    return process
