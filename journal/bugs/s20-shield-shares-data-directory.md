# S20: a shield deleted an origin's part files

**Found by:** A model tester of the core.

**How it showed:** With one `data_dir` for the origin and the shield of each host, 58 of 60 acknowledged parts were
lost.

**Cause:** Both roles use `data_dir/parts`, and only the log was locked.

**Fix:** Origins and shields lock their `data_dir`. A shield also refuses one that has an origin's log.

**Cost:** None found.

**Test:** `shield_refuses_the_data_directory_of_another_node`; `shield_deletes_origin_part_files.py`.
