#!/usr/bin/env bash
# The volume v is on s1 and s2. The server s3 never had a copy, and is barred. It asks s1 where v is served, as a host does.
# Right: "A server's credential reaches only the volumes of which that server has or is getting a copy", so s3 can
# neither read nor change v.
# CONTROL=1: the same question is asked with a backup's credential in place of the server's.
source "$(dirname "$0")/common.sh"
cluster 3
jar=$(tr '\0' '\n' <"/proc/${pid[n1]}/cmdline" | sed -n 's/^-Dtidepool.jar=//p')
javac -proc:none -nowarn -cp "$jar" -d "$W/classes" "$(dirname "$0")/ServerAsHost.java" || broken javac
agent s1 s2
volume v s1 s2
connect v
io v 'write -P 0x11 0 1M' && within 30 paired v || broken "first write"
t bar s3 >/dev/null 2>&1 || broken bar
say "a host wrote 11; $(record v)"
credential=$W/s3.credential
if [[ ${CONTROL:-} ]]; then
  t credential issue backup nightly --days 1 --out "$W" >/dev/null || broken issue
  credential=$W/nightly.credential
fi
timeout 40 java "-Djffi.boot.library.path=$(dirname "$jar")/jni" -cp "$jar:$W/classes" dev.tidepool.supervisor.ServerAsHost \
  "$credential" s3 s1 v >"$W/asker.log" 2>&1
grep -q ^asking "$W/asker.log" || broken "$(cat "$W/asker.log")"
read -r _ tcp key < <(grep ^told "$W/asker.log") || {
  say "s1 gave no key"
  exit 0
}
mkdir "$W/psk"
echo "qemu:$key" >"$W/psk/keys.psk"
timeout 20 qemu-io --object "tls-creds-psk,id=tls,endpoint=client,dir=$W/psk" \
  --image-opts "driver=nbd,host=127.0.2.1,port=$tcp,export=v,tls-creds=tls" -c 'read -P 0x11 0 1M' -c 'write -P 0x33 0 4k' >"$W/s3-io.log" 2>&1
opened=$?
got=$(byte v 0)
say "the read and write of s3 ended with $opened; the host now reads $got"
[[ $opened != 0 && $got == 11 ]] && exit 0
say "BUG: a server with no copy got at the volume's blocks"
exit 1
