#!/usr/bin/env python3
"""Usage: report.py DIR [MINUTES]. Tabulates a soak's run.csv, run.health.csv and usage.csv, by stretches of time."""
import csv
import math
import statistics
import sys
from collections import defaultdict
from pathlib import Path


def by_stretch(path, seconds_of, stretch_s):
    groups = defaultdict(list)
    if path.exists():
        with open(path) as file:
            for row in csv.DictReader(file):
                groups[int(seconds_of(row) // stretch_s)].append(row)
    return groups


def answered(row):
    return row["outcome"] in ("ok", "refused")


def promote_p99_ms(rows):
    waits = sorted(
        (int(row["end_us"]) - int(row["due_us"])) / 1000 if answered(row) else math.inf
        for row in rows
        if row["op"] == "promote"
    )
    return f"{waits[len(waits) * 99 // 100]:.0f}" if waits else ""


def median_and_most(rows, column):
    values = [float(row[column]) for row in rows if row[column]]
    return f"{statistics.median(values):.0f}, {max(values):.0f}" if values else ""


def main(folder, minutes):
    operations = by_stretch(folder / "run.csv", lambda row: int(row["due_us"]) / 1e6, minutes * 60)
    usage = by_stretch(folder / "usage.csv", lambda row: int(row["at_s"]), minutes * 60)
    stretches = range(max(usage) + 1)

    def line(title, cell):
        print(f"| {title} | " + " | ".join(str(cell(i)) for i in stretches) + " |")

    line("From minute", lambda i: i * minutes)
    line("---", lambda i: "---")
    line("Operations", lambda i: len(operations[i]))
    line("Unanswered", lambda i: sum(not answered(row) for row in operations[i]))
    line("Promote p99, ms", lambda i: promote_p99_ms(operations[i]))
    for title, column in ("Resident", "resident_mib"), ("Live heap", "live_heap_mib"), ("Disk", "disk_mib"):
        line(f"{title}, median and most, MiB", lambda i: median_and_most(usage[i], column))
    line("Machine's load, median and most", lambda i: median_and_most(usage[i], "load"))


if __name__ == "__main__":
    main(Path(sys.argv[1]), int(sys.argv[2]) if len(sys.argv) > 2 else 5)
