# N5: open GOPs were declared as independent segments

**Found by** a model tester of encoders. x265 uses open GOPs by default, and the manifests had `EXT-X-INDEPENDENT-SEGMENTS` and `startWithSAP="1"`.

**Cause.** A part only says that a decoder can start at it. Nothing recorded that its leading pictures need the previous segment.

**Fix.** The gateway sets `open_gop` in the track's description when a frame is presented before its key frame. HLS then has no such tag, and
DASH has `startWithSAP="3"`. The field keeps its default until version 4, and changes without a new period.

**Rejected.** Counting only IDR pictures would leave such an encoder without key frames. Omitting both declarations would weaken every stream's.

**Cost.** Leading pictures that do decode count too. The first segment has none, so documents from before the second still have the declarations.
The field stays set for the stream. A part with only its key frame hides the leading pictures.

**Tests.** `only_an_open_gop_has_leading_pictures`, `open_gop_is_described_without_a_new_period_from_version_4_on`,
`open_gop_is_not_declared_independent`, and the case N5.
