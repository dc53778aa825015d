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

# Needs Shaka Packager: `npm install shaka-packager`. The first second is a clear lead.
encrypt_clip() { # NAME SOURCE PACKAGER_OPTION...
    "${PACKAGER:-packager}" "in=$2,stream=0,output=$1.mp4" --quiet --segment_duration 1 --clear_lead 1 \
        --enable_raw_key_encryption --protection_systems CommonSystem,Widevine,PlayReady \
        --keys label=:key_id=0123456789abcdef0123456789abcdef:key=00112233445566778899aabbccddeeff "${@:3}"
}

encrypt_clip h264-cbcs h264.mp4 --protection_scheme cbcs
encrypt_clip h264-cenc-rotation h264-open-gop.mp4 --protection_scheme cenc --crypto_period_duration 1
encrypt_clip hevc-cenc hevc.mp4 --protection_scheme cenc
