#!/usr/bin/env bash
# Someone gets a backup, and nothing else.
# Right: it shows no value. A new cluster restores it with the credential that took it.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.sh"
cluster
t put v1 passphrase opensesame --server s1 --epoch 1 >/dev/null || broken put
t credential issue backup nightly --days 1 --out "$W" >/dev/null
t backup "$W/b.tpb" --cluster "$W/nightly.credential" || broken backup
! grep -aq opensesame "$W/b.tpb" || bug "the backup shows the value"
crash $nodes
rm -r "$W"/n? "$W"/cluster* /dev/shm/tidepool-*
cluster
t delete v1 >/dev/null
! t restore "$W/b.tpb" --trust-records || bug "it opened with no key"
t restore "$W/b.tpb" --trust-records --key "$W/nightly.credential" || bug "its credential does not open it"
t get v1 passphrase | grep opensesame || bug "the value is not back"
