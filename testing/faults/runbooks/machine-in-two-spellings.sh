#!/bin/bash
# Four machines run 4, 2, 2 and 2 nodes. nodes.csv gives each its host name, and has "Db1" in two rows and "db1" in two.
# The operator replaces db1's disk by the runbook. Right: the file is refused, or `what-if` says no, or no volume is lost.
# CONTROL=1 spells the name alike in all rows.
. "$(dirname "$0")/common.sh"
other=Db1
[[ -z $CONTROL ]] || other=db1
nodes=$(seq -f n%g 10) four="n1 n2 n3 n4"
{
  echo node,zone,rack,machine,address
  i=0
  for m in db1 db1 $other $other db2 db2 db3 db3 db4 db4; do
    i=$((i + 1))
    echo "n$i,z,r1,$m,127.0.1.${m:2}:$((7400 + i))"
  done
} >"$W/nodes.csv"
printf '%s\n' server,zone,rack s1,z,r1 s2,z,r1 >"$W/servers.csv"
say init "$W/nodes.csv" --max-volumes 20000 --no-wait || {
  ((rc == 2)) && echo "OK: the file is refused" && exit 0
  fail init
}
for n in $nodes; do start $n; done
found 200
whole 60 || fail "not whole"
ONLY='Healthy|one machine|case' say status
SHOW=1 say what-if --keep-slack machine:db1 || {
  echo "OK: not called safe"
  exit 0
}
stop $four
for n in $four; do
  rm -r "$W/$n"
  start $n
done
sleep 5
whole 25
ONLY='HEALTHY|Healthy|LOST' say status
[[ $out == *LOST* ]] && {
  echo "BUG: a stop that was called safe has lost volumes"
  exit 1
}
echo OK
