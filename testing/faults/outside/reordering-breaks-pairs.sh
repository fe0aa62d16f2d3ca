#!/bin/bash
# Two servers share 24 idle pairs. Each datagram between them takes 0 to 1 ms longer, at random, so some pass each other. None is lost.
# Right: every pair keeps its epoch for 30 s. CONTROL=1 delays each by the full 1 ms. MS=0.3 sets another delay.
. "$(dirname "$0")/../pairs/inside.sh"
inside <<'PY'
from gray import *
most = float(os.environ.get("MS", 1)) / 1000
s1, s2, h1 = fleet(servers=2)
volumes = many(24, s1, s2)
time.sleep(3)
before = {volume: record(volume)[0] for volume in volumes}
detour(s1, s2, (lambda: most) if CONTROL else (lambda: random.uniform(0, most)))
time.sleep(30)
int(sh(f"{s2.inside} awk '/detour/ {{ print $3 }}' /proc/net/dev")) > 100 or end(2, "the datagrams have taken another way")
risen = [record(volume)[0] - before[volume] for volume in volumes]
say(f"{sum(map(bool, risen))} of {len(volumes)} pairs were broken up, in {sum(risen)} new epochs", s1.log(3))
any(risen) and end(1, "datagrams that only pass each other cost volumes their copies")
end(0, "every pair stays together")
PY
