"""Takes over every volume that a storage server shares with a dead peer: fail_over.py SOCKET SERVER PEER

A real server first follows the rule in docs/integration.md: only a complete copy may ask.
"""

import sys

from tidepool import Client, Outcome


def main(socket: str, server: str, peer: str) -> None:
    with Client.of_agent(socket) as tidepool:
        # A real server keeps these records on its disk, so that a failover needs no list.
        epochs = {
            volume: record.epoch
            for volume, record in tidepool.list_volumes(server=server)
            if record is not None and peer in (record.primary, record.secondary)
        }
        while epochs:
            for volume, reply in tidepool.promote_all(server, epochs):
                if reply and reply.record is not None:
                    print(f"{volume}: serve alone, in epoch {reply.record.epoch}")
                elif reply.record is not None:
                    print(f"{volume}: go by {reply.record}")
                elif reply.outcome is Outcome.UNKNOWN or reply.reason in ("no_majority", "overloaded", "unreachable"):
                    continue  # Only an answer lets a server drop its peer.
                else:
                    print(f"{volume}: {reply.message}")
                del epochs[volume]


if __name__ == "__main__":
    main(*sys.argv[1:])
