# DE4, HI2, HI5 and LE16: substitutes that were missing, open or expired

**Found by** model testers of delivery and of the clients' history.

| ID | Symptom | Cause | Fix |
|---|---|---|---|
| DE4, HI2 | A dead audio track kept its gaps if the other audio arrived after the video. | It was padded as soon as any track had completed the segment, and the substitute is chosen only then. | The tick and the planner pad it only as far as every running audio track with its codec has completed. |
| HI5 | A substitute was listed with 2 s while it had one part. | The same. | The gap also waits for an open segment of a silent track, and then takes its duration. |
| LE16 | Substitutes got 404, and the playlist stood still. | Each repetition of a refused upload postponed the padding, and each track's window follows its own media. | A segment's upload postpones it once. A playlist starts after the last substitute that has left its own track's window. |

The choice itself is unchanged, because every node makes it from the records, whatever its version. The tick's rules need version 4.

**Rejected.** Gaps that a writer declares also waited at first. They must be listed at once, and such a writer knows the order of its tracks.

**Cost.** A dead track's playlist trails as far as the slowest audio with its codec, and pauses for up to 6 s when one of those stops.

**Not fixed.** Audio with another codec is no substitute, because a rendition group has one codec, and players create their decoder from it.
The remaining remedy is generated silence, which would need media paths without stored bytes, and a silent frame for every codec and key. It was not built.

**Tests.** `gap_of_dead_audio_waits_for_its_trailing_substitute` (for direct writers and for sources),
`substitute_that_stalls_is_named_only_when_closed_and_with_its_duration`, `repeated_late_upload_postpones_the_padding_once`,
`stalled_track_names_no_substitute_that_has_left_the_window`, and the four cases.
