# O29: corruption that the scan at start found raised no alert

**Found by** a model tester of the operator's tools. A byte of an unsealed file was inverted while its origin was
down. The part was repaired, but `livetier_origin_corrupt_parts_total` stayed 0.

**Cause.** The scan dropped a corrupt entry like a torn write.

**Fix.** It counts each corrupt range that an intact entry follows. Damage with no readable entry behind it, such as a
corrupt length, looks like the torn write of a crash. That is still repaired without an alert.

**Cost.** A power cut that persists unsynced pages out of order can raise the alert.

**Test.** `corrupt_entry_before_an_intact_one_is_counted_on_opening`.
