"""Additions to rig.py."""
from rig import *


def hide_nodes(ports="7403-7406"):
    """Nobody reaches these nodes."""
    sh(
        f"nft 'table ip down {{ chain i {{ type filter hook input priority 0; meta l4proto {{ tcp, udp }} th dport {ports} drop; }}; }}'"
    )


def show_nodes():
    sh("nft delete table ip down")


def start_node(i):
    fleet.nodes[i] = spawn(
        f"n{i}", f"{ROOT}/tidepool node --topology nodes.csv --no-rehearsal --no-api --name n{i} --data nodes/n{i}"
    )


def wipe_nodes(numbers):
    for i in numbers:
        fleet.nodes[i].kill()
    for i in numbers:
        fleet.nodes[i].wait()
        shutil.rmtree(f"nodes/n{i}")
        os.mkdir(f"nodes/n{i}")
    for i in numbers:
        start_node(i)


def epoch_of(volume):
    return int(re.search(r"epoch (\d+)", t(f"read {volume}"))[1])


def on_disk(server, volume, offset=0, size=4096):
    with contextlib.suppress(OSError), open(server.blocks(volume), "rb") as file:
        return letters(os.pread(file.fileno(), size, offset))


@contextlib.contextmanager
def failing(server, volume, offset, size):
    """The device under that range of a copy fails writes, as a thin disk does while its pool is full."""
    for each in SERVERS.values():
        sh(f"fallocate -l {each.image.stat().st_size} {each.image}")
    extents = re.findall(r"\d+:\s+(\d+)\.\.\s*(\d+):\s+(\d+)\.\.", sh(f"filefrag -v -b4096 {server.blocks(volume)}"))
    at = next((int(c) - int(a)) * 4096 + offset for a, b, c in extents if int(a) <= offset // 4096 <= int(b))
    sh(f"fallocate -p -o {at} -l {size} {server.image}")
    room = os.statvfs("images")
    sh(f"mount -o remount,size={(room.f_blocks - room.f_bfree) * room.f_bsize} {W}/images")
    yield
    sh(f"mount -o remount,size=3G {W}/images")
