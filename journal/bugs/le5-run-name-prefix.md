# LE5: the run `encoder.b` got the cues of the run `encoder`

A model tester used these names for an active run and its standby. A source belonged to a run if its identifier started with the run's name
and a dot.

The gateway states the run's name with each append, and the source stores it. See `run_gets_no_cues_of_a_run_whose_name_starts_its_own`.

Sources from older gateways still match by their prefix.
