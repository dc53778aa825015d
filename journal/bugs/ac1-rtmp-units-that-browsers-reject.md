# AC1 and AC6: the bridge copied H.264 from RTMP that browsers cannot decode

**Found by** a model tester of the clients, from public reports of drones and relays.

| Bug | Symptom | Cause | Fix |
|---|---|---|---|
| AC1 | One NAL unit of length 0, two bytes of padding, or start codes in place of lengths froze every viewer. | The bridge split each message into units, but passed the original bytes on. It took a failed split for a slice. | It writes the units that it has found, without empty ones. A message with neither form is a logged loss, so the video resumes at a key frame. |
| AC6 | After a new picture parameter set inside a frame, no later segment decoded by itself. | Only a new sequence parameter set replaced the header. | A key frame without a picture parameter set gets the latest ones, if the header lacks them. A new run for each would repeat [RW4](rw4-hevc-picture-parameter-sets.md). |

The same tester's leads were the like in audio: ADTS headers failed the run, and a configuration that was sent as a frame failed Chromium's decoder. Both are
now removed (`aac_frames_have_neither_an_adts_header_nor_the_configuration`). ffmpeg 5.1 takes enhanced RTMP for `flashsv`, so that refusal now names the version that it needs.

**A regression (BR1).** A model reviewer found that a sender with start codes in its sequence header too was then refused, because only its frames were rewritten.
That header now becomes a configuration record, and decides how the frames are split (`start_codes_in_the_sequence_header_and_the_frames_are_replaced`).

**Cost.** One more copy of each frame. HEVC from RTMP is still copied unread.

**Tests.** `frames_have_only_whole_units_with_their_lengths`, `key_frame_gets_the_picture_parameter_set_that_the_header_lacks`, and the cases.

A model reviewer found a bug in the fix of BR1, by reading. The rewritten frame was split again with a preference for start codes, so a length of 256 to 511 was read as a start code
and a unit's header, and a P-frame could become a key frame. It is now split by its lengths. `length_that_replaces_a_start_code_is_no_start_code` failed before.
