#!/usr/bin/env bash
# Supervisors with QEMU. s1 is alone, has copied every block to s3 and saved it as its mirror, and goes down before its attach
# gets through. s3 loses its disk. The operator follows the manual: list, bar (exit 0), unbar. Both start again, and s1 dies
# as soon as s3 is its secondary.
# Right: the blocks that the host wrote at the start still read back.
# CONTROL=1 does all the same, but s3 keeps its disk.
LIMIT=300
. "$(dirname "$0")/../lifecycle/common.sh"
. "$(dirname "$0")/supervised.sh"
cluster 3
serve s1 s2
volume v1 s1 s2
connect v1
io v1 'write -P 0xab 64k 64k' || broken write
within 60 is v1 'primary s1, secondary s2' || broken "no pair: $(record v1)"
crash s2
within 40 is v1 'primary s1, no secondary' || broken "s1 is not alone"
# s1 needs the nodes to choose a recruit, and to ask whether it is barred. So the blocks are held up until s1 tries to send them, and s1 is cut off only then.
drop 'ip daddr 127.0.2.3 meta l4proto tcp' blocks
serve s3
sends() { ss -Htn state syn-sent dst 127.0.2.3 | grep -q .; }
within 60 sends || broken "s1 sends s3 no blocks"
cut_off 127.0.2.1 $all_nodes
heal blocks
recruited() { saved s1 v1 '.mirror == "s3"' && saved s3 v1 .whole; } >/dev/null
within 60 recruited || broken "s1 has no recruit"
sleep 1
crash s1 s3
sleep 1
heal
say "s1 is down, and has saved the mirror $(saved s1 v1 .mirror); $(record v1)"
recruited && is v1 'primary s1, no secondary' || broken "the attach was not held back"
$control || rm -r "$W/s3"
t list --server s3
t bar s3 || broken bar
t unbar s3 || broken unbar
serve s3
sleep 5
serve s1
within 90 is v1 'secondary s3' || broken "no attach: $(record v1)"
say "both are back; $(record v1)"
crash s1
got=$(byte v1 64k)
say "s1 has died; $(record v1)"
say "the host wrote ab, and reads $got"
is v1 ' s3' || broken "the record does not name s3"
[[ $got == ab ]]
