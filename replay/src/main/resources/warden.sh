# Outlives a test cluster's owner, however that dies: when its input ends, it kills the nodes and removes the folders
# given as arguments. Until then it sends signals, which Java cannot. Each input line is a verb and a process id.
trap '' INT TERM HUP PIPE
declare -A nodes
while read -r verb pid; do
  case $verb in
    watch) nodes[$pid]=1 ;;
    release) unset "nodes[$pid]" ;;
    *) [[ -z ${nodes[$pid]} ]] || kill "-$verb" "$pid" ;;
  esac
  echo done
done
kill -KILL "${!nodes[@]}"
# A dying node may still create a file.
for _ in 1 2 3 4 5; do
  rm -rf -- "$@" && break
  sleep 1
done
