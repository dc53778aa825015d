#!/bin/sh
# Regenerates the demo clip in this directory. At 8 s it has a whole number of
# video frames (240) and of AAC frames (375), so it loops without drift.
set -eu
cd "$(dirname "$0")"
work_directory=$(mktemp -d)
trap 'rm -r "$work_directory"' EXIT

ffmpeg -loglevel error -f lavfi -i testsrc=s=640x360:r=30 \
  -f lavfi -i sine=f=250:b=2:r=48000,volume=0.3 -t 9 -bitexact \
  -map 0:v -s:v:0 640x360 -crf:v:0 23 -map 0:v -s:v:1 320x180 -crf:v:1 28 \
  -c:v libx264 -pix_fmt yuv420p -preset veryslow -tune zerolatency -g 60 \
  -sc_threshold 0 -threads 1 -map 1:a -c:a aac -b:a 24k \
  -f dash -streaming 1 -ldash 1 -seg_duration 2 -frag_type duration \
  -frag_duration 0.333 -use_timeline 0 -format_options movflags=+cmaf \
  "$work_directory/manifest.mpd"

index=0
for name in video-360p video-180p audio; do
  cat "$work_directory/init-stream$index.m4s" \
    "$work_directory/chunk-stream$index"-0000[1-4].m4s >"$name.mp4"
  index=$((index + 1))
done
