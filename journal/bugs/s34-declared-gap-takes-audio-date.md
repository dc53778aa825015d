# S34 and N13: a video gap took the audio's date

**Found by** model testers of the origins and caches.

**How it showed.** A writer declared a gap in one rendition, or added a rendition, for a segment that the audio had completed and
no other rendition had begun. The renditions then listed that number with dates that differed by the offset of the audio, 0.8 s in the scripts.

**Cause.** A gap copies the times of an existing segment, and only the audio had one. A listed gap cannot change.

| Option | Result |
|---|---|
| Refuse the gap until the other renditions have the segment (on paper) | If all of them have the dropout, each waits for the others until they count as silent, which takes 6 s. |
| Start the gap at the end of the previous video segment (on paper) | Wrong after a segment that was cut short, and the duration is still a guess |
| **Accept the declaration, and list the gap later** | It is listed when another rendition has completed the segment, or when all have declared it. So nothing is guessed, and nobody waits. |
| **Give the later rendition the gap's date** | It moves real media against the audio, so it is only the last resort: when the track resumes before any other rendition has begun the segment. |

**Tests.** `early_video_gap_gets_the_times_of_the_other_rendition` and the three tests after it; `tests/cases/run S34 N13`.
