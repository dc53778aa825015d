#!/usr/bin/env bash
# Regenerates the clips of the tests: 30 frames each, with a key frame interval of 10.
set -euo pipefail
cd "$(dirname "$0")"

encode_clip() { # NAME CODEC_OPTION...
    ffmpeg -v error -y -f lavfi -i testsrc=s=64x64:r=10:d=3 -pix_fmt yuv420p -g 10 "${@:2}" \
        -bitexact -frag_duration 700000 \
        -movflags +cmaf+empty_moov+delay_moov+default_base_moof+skip_trailer "$1.mp4"
}

X264=(-c:v libx264 -crf 45 -sc_threshold 0)
encode_clip h264 "${X264[@]}" -slices 2
encode_clip h264-open-gop "${X264[@]}" -x264-params open-gop=1
encode_clip h264-intra-refresh "${X264[@]}" -intra-refresh 1
encode_clip hevc -c:v libx265 -crf 45 -x265-params log-level=none:info=0:scenecut=0
encode_clip av1 -c:v libaom-av1 -crf 60 -cpu-used 8 -keyint_min 10
encode_clip vp9 -c:v libvpx-vp9 -crf 60 -keyint_min 10
