#!/usr/bin/env python3
"""Prints what storage_server.py has saved, for the --claims of `tidepool restore` and `recover`.

usage: claims.py NAME DATA_DIR VOLUME
"""

import csv
import os
import sys
from typing import TextIO

from storage_server import Agent, Server


def write_claim(server: Server, out: TextIO) -> None:
    rows = csv.writer(out)
    rows.writerow(["server", "volume", "epoch", "primary", "secondary", "mirror", "first_epoch"])
    rows.writerow([server.name, server.volume, *server.standing, server.whole])


if __name__ == "__main__":
    if len(sys.argv) != 4:
        sys.exit(__doc__)
    name, folder, volume = sys.argv[1:]
    if not os.path.isdir(folder):
        sys.exit(f"{folder} is no folder")
    write_claim(Server(name, folder, Agent("unused"), volume, {}), sys.stdout)
