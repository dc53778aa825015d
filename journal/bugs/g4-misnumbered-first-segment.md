# G4: a second encoder's first segment replaced a lost one

A model tester derived the case from seed 904755. Without run names, the first encoder's first video request was lost, and the second encoder's
took its place. It had one fragment with the `mfhd` number 1, and ended where the first encoder's fragment 6 began.

The numbers of a request were only compared with the newest fragment, and for earlier ones only by their order. A request is now foreign to a
sender if the fragments up to a later request would be under half as long as its own. The test is
`first_segment_of_a_second_encoder_does_not_replace_a_lost_one_with_other_numbers`. The find's guess, the identification by an MPD, was not the cause.

## Pinning one section

A review proposed to refuse a track's segments once it has had two different sections, until 60 s of silence. `experiments/pin-one-section.patch`
applies to the commit that adds it. These are the seeds 7000000 to 7007999, with the safety properties:

| | Taken for another run | Out of order | Exempt as ambiguous | Confirmed samples in passing seeds |
|---|---|---|---|---|
| Without the pin | 11 | 5 | 64 | 9,214,985 |
| With it | 4 | 5 | 53 | 7,346,752 |

It closes 7 of 16 failures, and refuses a fifth of all media, because every restart with other settings is refused for as long as it runs. So it is not used.
The fix of the case changes none of these 16 seeds. All five that are out of order have the random planner.
