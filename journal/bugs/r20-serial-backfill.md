# R20: a cold edge waited for a serial backfill

**Found by:** A model tester of the shields and edges.

**How it showed:** With parts of 0.1 s and shields 60 ms away, the first playlist took 1 to 1.7 s.

**Cause:** A track was listed only with its whole tail, and the round trip within a region counted as zero, which
allowed one fetch at a time.

**Fix:** A track is listed once its newest part is held. The number of parallel fetches follows the lowest measured
round trip, which contains no queue. Readiness still waits for the whole tail.

**Cost:** The first viewers of a cold edge can miss its cache.

**Test:** `cold_edge_lists_within_four_round_trips_and_is_warm_within_a_further_second`; `cold_edge_serial_backfill.py`.
