# LE19: `--ladder` declared 8-bit H.264 as PQ

**Found by** a model tester who followed the leads of other testers.

**Symptom.** Every rendition had `VIDEO-RANGE=PQ`, so an SDR player had none.

**Cause.** The pixel format changed without tone mapping.

**Fix.** PQ and HLG are tone-mapped to BT.709, after the scaling.

**Test.** `run::tests::ladder_converts_hdr_to_bt709`

**Cost.** Floating-point filters for each rendition, which were not measured. It needs `zscale`, which conda-forge's ffmpeg lacks:
the run then fails with ffmpeg's message.
