#!/bin/bash
# Usage: generate.sh PROGRAM OUTPUT_DIRECTORY [BASE_PORT]
# Saves what a released PROGRAM stores on each role, and the playlists that it serves from that.
# In the data of 0.2.0, origin-3 stopped early and the leader has entries that are not committed. That of
# 0.1.0 is from before these steps were added.
set -euo pipefail
program=$(realpath "$1")
output_directory=$(realpath -m "$2")
port=${3-15400}
clip=$(realpath "$(dirname "$0")/../../../media/cmaf/demo/audio.mp4")
work_directory=$(mktemp -d)
declare -A pids
trap 'kill_nodes "${!pids[@]}"; rm -r "$work_directory"' EXIT
cd "$work_directory"
origins=(origin-1 origin-2 origin-3)
origin_url=http://127.0.0.1:$((port + 1))/v1
gateway_url=http://127.0.0.1:$((port + 31))/v1
edge_url=http://127.0.0.1:$((port + 51))

start_nodes() {
  for name; do
    "$program" node --config cluster/livetier.toml --name "$name" >>nodes.log 2>&1 &
    pids[$name]=$!
  done
  sleep 2
}

kill_nodes() {
  for name; do
    kill -KILL "${pids[$name]}"
    wait "${pids[$name]}" 2>/dev/null || true
    unset "pids[$name]"
  done
}

# Arguments: the token's scope, the method, the URL and the body.
send_request() {
  curl -sS -o /dev/null -H "Authorization: Bearer $(cat "cluster/secrets/$1.token")" \
    -X "$2" "$3" --data-binary "${4-}"
}

create_stream() {
  send_request ingest PUT "$origin_url/streams/$1" '{"target_duration_s": 1, "part_target_s": 0.5,
    "tracks": [{"name": "v0", "kind": "video", "bandwidth": 1000, "codecs": "avc1.64001e"},
               {"name": "v1", "kind": "video", "bandwidth": 2000, "codecs": "avc1.64001e"}]}'
}

put_segment() {
  local url=$origin_url/streams/final/tracks/$1/parts/$2
  send_request ingest PUT "$url/0?duration_us=500000&independent=true" "$1/$2/0;"
  send_request ingest PUT "$url/1?duration_us=500000&last=true" "$1/$2/1;"
}

# Commits every kind of command, with 14 segments from number $1 on. Track v1 is padded with gaps,
# and its uploads to those gaps are rejected.
publish_period() {
  create_stream deleted
  send_request ingest POST "$origin_url/streams/deleted/end"
  send_request admin DELETE "$origin_url/streams/deleted"
  send_request admin PUT "$origin_url/steering" '{"weights": {"a": 70}}'
  for track in v0 v1; do
    send_request ingest PUT "$origin_url/streams/final/tracks/$track/init" "$track/init/$1;"
  done
  put_segment v1 "$1"
  for offset in {0..13}; do
    put_segment v0 $(($1 + offset))
    if ((offset > 9)); then put_segment v1 $(($1 + offset - 2)); fi
    sleep 1
  done
  send_request ingest POST "$origin_url/streams/final/discontinuity?request_id=$1"
}

cat >hosts <<HOSTS
origin-1 origin 127.0.0.1 base_port=$port
origin-2 origin 127.0.0.1 base_port=$((port + 10))
origin-3 origin 127.0.0.1 base_port=$((port + 20))
gateway-1 gateway 127.0.0.1 base_port=$((port + 30))
shield-1 shield 127.0.0.1 base_port=$((port + 40))
edge-1 edge 127.0.0.1 base_port=$((port + 50)) provider=a
HOSTS
"$program" init hosts --data-dir "$work_directory/data" >/dev/null

# The first period is in the snapshots and in sealed part files, and the second only in the logs.
cp cluster/livetier.toml default.toml
printf '\n[origin]\nsnapshot_log_bytes = 1024\n' >>cluster/livetier.toml
start_nodes "${origins[@]}" shield-1 edge-1
create_stream final
publish_period 0
kill_nodes "${origins[@]}" shield-1
cp default.toml cluster/livetier.toml
start_nodes "${origins[@]}" shield-1 gateway-1
publish_period 14
kill_nodes origin-3
sleep 2
put_segment v0 28
put_segment v1 28
send_request ingest POST "$origin_url/streams/final/end"

# Half of the clip is published, and the other half stays in the spool.
offset=$(($(grep -abo styp "$clip" | sed -n '3s/:.*//p') - 4))
head -c "$offset" "$clip" | send_request ingest POST "$gateway_url/cmaf/spooled/audio.mp4" @-
sleep 3
mkdir -p "$output_directory"
index=0
for uri in $(curl -sSf "$edge_url/live/final/dvr.m3u8" | grep -v '^#'); do
  curl -sSf -o "$output_directory/v$((index++)).m3u8" "$edge_url/live/final/$uri"
done
follower=origin-1 leader_port=$((port + 11))
if curl -sSf "http://127.0.0.1:$((port + 4))/metrics" | grep -qx 'livetier_origin_is_leader 1'; then
  follower=origin-2 leader_port=$((port + 1))
fi
kill_nodes "$follower"
origin_url=http://127.0.0.1:$leader_port/v1 create_stream uncommitted
kill_nodes origin-$((3 - ${follower#origin-}))
tail -c "+$((offset + 1))" "$clip" | send_request ingest POST "$gateway_url/cmaf/spooled/audio.mp4" @-
kill_nodes gateway-1 shield-1
cp -r data/{origin-?,shield-1,gateway-1} "$output_directory"
# A copied stamp would mark each directory as a restored backup.
rm -f "$output_directory"/origin-?/log/stamp.v2
