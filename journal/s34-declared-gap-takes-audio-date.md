# S34: a declared video gap takes the audio's date

**Found by** a model tester of the origins and caches. It is open.

**How it shows.** A writer declares a gap in one rendition, for a segment that the audio has completed and no other rendition has begun.
The renditions then list that number with dates that differ by the offset of the audio, 0.8 s in the script.

**Cause.** A gap copies the times of an existing segment, and only the audio has one. The other rendition's times are not known yet, and a listed gap cannot change.

| Option, on paper; none was built | Why not |
|---|---|
| Refuse the gap until the other renditions have the segment | If all of them have the dropout, each waits for the others until they count as silent, which takes 6 s. Only the writer can tell the two cases apart. |
| Give the later rendition the gap's date | It moves real media against the audio |
| Start the gap at the end of the previous video segment | Wrong after a segment that was cut short, and the duration is still a guess |

A writer avoids it by uploading the other renditions first.

**Test.** `declared_gap_takes_date_of_audio.py` is an expected failure.
