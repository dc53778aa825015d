# KB20: a shifted track lost its lip sync

It was a documented limit, and a model tester showed it on real processes. Without a run name, audio that always arrived 0.8 s late stayed
0.8 s out of sync after its timestamps jumped. The shift aligned its arrivals with the video's.

The shift now subtracts the track's earlier delay against the others, if its `mfhd` numbers continue. Subtracting it after a restart too was wrong:
a separate process starts its timestamps whenever it starts, so its earlier offset is no delay.

The test is `shifted_track_without_a_run_name_keeps_its_own_delay`.
