#!/usr/bin/env bash
# Prints the playlist requests that 300 players send to Varnish, and those that reach the edge.
# Usage: measure_cache.sh PROGRAM BASE_PORT
set -euo pipefail
program=$1 cache_address=127.0.0.1:$(($2 + 99)) directory=$(mktemp -d)
chmod 755 "$directory"
trap 'kill $(jobs -p); wait; rm -r "$directory"' EXIT
"$program" up --no-demo --shields 1 --edges 1 --edge-threads 1 --state-dir "$directory/state" --base-port "$2" >/dev/null 2>&1 &
until [[ -s $directory/state/cluster.json ]]; do sleep 0.2; done
"$program" publish --state-dir "$directory/state" --stream final --size-scale 0.0005 --prefill 7200 >"$directory/publisher.log" 2>&1 &
edge_url=$(jq -r '.nodes[] | select(.role == "edge").http_url' "$directory/state/cluster.json")
varnishd -F -n "$directory/varnish" -a "$cache_address" -b "${edge_url#http://}" -T none >/dev/null 2>&1 &
until grep -q live: "$directory/publisher.log"; do sleep 0.2; done
sleep 10
varnishncsa -n "$directory/varnish" -F '%U %{Varnish:handling}x' >"$directory/requests.log" &
"$program" fleet "http://$cache_address/live/final/master.m3u8" --viewers 300 --duration 20 --output-dir "$directory/fleet" >/dev/null 2>&1 || true
awk '/\/(live[-0-9]*|dvr).m3u8/ { total++; misses += $2 != "hit" } END { print total, "requests,", misses, "reached the edge" }' "$directory/requests.log"
