#!/usr/bin/env bash
# Two tenants have a volume each. One asks about the other's, and about a name that does not exist, by each command, through a
# reader's agent, and with tokens. Right: all of that is forbidden alike, and shows and changes nothing. Needs curl.
export TIDEPOOL_API_SECURITY=PROXIED # tokens go over plain HTTP
. "$(dirname "$0")/../lib.sh"
fleet 7
for n in $nodes; do start "$n"; done
found 1
t create acme/v s1 s2 --key k=own >/dev/null && t create globex/v s1 s2 --key k=secret >/dev/null || exit 2
for role in reader provisioner; do t credential issue $role $role --prefix acme/ --days 1 --out "$W" >/dev/null 2>&1 || exit 2; done
./tidepool agent --reader --cluster "$W/reader.credential" --data "$W/agent" --no-rehearsal >"$W/agent.log" 2>&1 &
pid[agent]=$!

bugs=0
# refused COMMAND...: it is run for both names, in place of NAME.
refused() {
  local there missing
  there=$(timeout 20 "${@//NAME/globex/v}" 2>&1) missing=$(timeout 20 "${@//NAME/globex/w}" 2>&1)
  if [[ $there != "${missing//globex\/w/globex/v}" || $there == *secret* || ! $there =~ forbidden|prefix|credential ]]; then
    printf 'BUG: %s\n  %s\n  %s\n' "$*" "$there" "$missing"
    bugs=1
  fi
}
for role in reader provisioner; do
  own=(--cluster "$W/$role.credential")
  [[ $(t get acme/v k "${own[@]}") == *own* ]] || exit 2
  for call in "read NAME" "get NAME k" "list-keys NAME" "watch NAME" "watch NAME --keys k" "cas NAME k x" "delete NAME" \
    "create NAME s1 s2" "promote NAME --server s2 --epoch 1" "list --prefix NAME" "list --server s1" "history NAME"; do
    read -ra words <<<"$call"
    refused ./tidepool "${words[@]}" "${own[@]}"
  done
done

over_http() {
  local base=$1 path
  shift
  [[ $(curl -s "$@" "$base/v1/get?volume=acme/v&key=k") == *own* ]] || exit 2
  for path in read? get?key=k\& list-keys? watch? watch-keys? "check?server=s1&epoch=1&"; do
    refused curl -s "$@" "$base/v1/${path}volume=NAME"
  done
  for path in "list?prefix=NAME" list "list?server=s1" "follow?server=s1" servers; do refused curl -s "$@" "$base/v1/$path"; done
  refused curl -s "$@" "$base/v1/read-all" --json '{"reads": [{"volume": "NAME"}]}'
  refused curl -s "$@" "$base/v1/delete" --json '{"volume": "NAME"}'
  refused curl -s "$@" "$base/v1/create" --json '{"volume": "NAME", "primary": "s1"}'
}
over_http http://agent --unix-socket "$W/agent/agent.sock"
for role in reader provisioner; do
  over_http http://127.0.1.1:7400 -H "Authorization: Bearer $(t token $role $role --prefix acme/ 2>/dev/null)"
done
[[ $(t get globex/v k) == *secret* ]] && ! t read globex/w >/dev/null 2>&1 || bugs=1
exit $bugs
