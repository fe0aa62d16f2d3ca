# A pod started on the empty mount point of a missing disk

**Found by** a model that tested 0.7.0 on real processes.

**How it showed.** After a reboot the node made a new store on the root disk.

**Cause.** The note of the mount point was among the container's own files.

**Fix.** The manifest keeps the notes in a folder of the host, and passes the host's mounts on to the pod. `CACHE_DIRECTORY` is not used, as that would hide the image's archive of classes.

**Cost.** One more `hostPath`. No real kubelet has run it.

**Test.** No unit test. The script is `testing/faults/outside/pod-starts-without-its-disk.sh`.
