#!/bin/sh
# Three nodes grow to six and shrink again under a drill, on loopback ports 9100 to 9790.
# Usage: tools/grow.sh TALLYHOUSE NEW_FOLDER, where TALLYHOUSE is the command's absolute path.
tallyhouse=$1 nodes=
mkdir "$2" && cd "$2" || exit 1

serve() {
    for name in "$@"; do
        timeout 150 "$tallyhouse" serve "cluster/$name" > "$name.log" 2>&1 &
        nodes="$nodes $!"
    done
}

show() {
    "$tallyhouse" status --json --profile cluster/admin.toml | python3 -c '
import json, sys
status = json.load(sys.stdin)
workers = " ".join("{name}={workers}".format(**node) for node in status["nodes"])
print(sys.argv[1], "leaders", *status["leaders"][1:], "workers", workers)' "$1"
}

cat > grow.toml <<END
warmup_s = 3
duration_s = 56
workers = [{ count = 3000, work_ms = { median = 300, p99 = 1500 } }]
jobs = [{ count = 120, fanout = 400, every_s = 2.0, deadline_s = 2.0, late = "carry" }]
expect = { overdue_ms_max = { max = 0 } }
END
"$tallyhouse" init cluster --shards 6 --gateways 1 \
    --node a=127.0.0.1:9100 --node b=127.0.0.1:9200 --node c=127.0.0.1:9300 > /dev/null
serve a b c
sleep 2
cp cluster/admin.toml drill.toml  # which `node add` then leaves alone
timeout 130 "$tallyhouse" drill grow.toml --profile drill.toml --relay 100 --part 0/1 --auditors 127.0.0.1:9790 \
    --start-at $(($(date +%s) + 12)) --report report.json --rounds rounds.csv > drill.log 2>&1 &
drill=$!

sleep 16
show before
for node in d=127.0.0.1:9400 e=127.0.0.1:9500 f=127.0.0.1:9600; do
    "$tallyhouse" node add cluster $node --gateways 1 > /dev/null
done
serve d e f
sleep 26
show grown
for name in d e f; do "$tallyhouse" node remove cluster $name --no-wait > /dev/null; done
sleep 22
show shrunk

wait $drill
verdict=$?
tail -n 1 drill.log
kill $nodes
wait
exit $verdict
