# M6: segments were refused with the wrong cause

Found by a model auditor of real encoders.

**Symptom.** `status` said to restart the encoder for multiplexed input and for unmatched file names.

**Cause.** Each segment's 412 replaced the error of its section.

**Fix.** A segment repeats the error of its track's section. If other tracks have a section and no media, the message
names them and the expected paths.

**Cost.** None. Those file names are still not supported.

**Tests.** `gateway_input::invalid_input_is_refused_with_its_cause_and_harms_no_stream`,
`gateway_input::segment_whose_name_matches_no_section_gets_the_expected_names`.
