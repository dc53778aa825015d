# PL2, DE6, HI3, DE12, HI7: each track decided a clip's ends by itself

**Found by** model testers of players, delivery and recorded histories.

| Bug | Result | Cause | Fix |
|---|---|---|---|
| PL2 | Audio and video ended one segment apart, for 0.4% of future `end` values. | Each track compared `end` with its own dates. The tolerance only moved the critical interval. | The clip has each segment that any track needs to reach `end`. |
| DE6 | A clip ended 7.5 s early after the dates had stepped back. | `end` was converted with the offset at the time of the request. | The name has the program date, and each run is searched with its own offset. |
| HI3 | A clip lacked the segment in which the first rendition had stopped. | That rendition was the reference, even if it was open or short. | The longest rendition is, and no open number is passed. |
| DE12, HI7 | 503 instead of 404 after all media had expired. | Without a segment, every range counted as imminent. | Only a stream that has not begun holds the request. |

Letting the video decide was the first idea for PL2. The audio could then list no segment before the video, anywhere in the clip.
With the maximum over all tracks, one track alone proves that a segment belongs to the clip, and the end never falls. Only a track
that is past the end waits for the others, and its blocking reload is held meanwhile. A track that has reached the end gives no
hint, because Shaka would play the hinted part.

**Tests.** `scheduled_clips.rs`, `clip_has_the_segment_in_which_one_rendition_stopped`,
`range_of_a_stream_whose_media_has_expired_has_no_media`, and the cases of these identifiers.
