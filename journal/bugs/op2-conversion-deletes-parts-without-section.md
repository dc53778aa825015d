# OP2 and G82: the spool's conversion deleted parts whose section it lacked

Found by a model tester of the operator's tools, and as G82 by a model auditor. The origins stopped inside a run's last segment,
and the encoder restarted with another section. The rest of that segment had got 200, and was removed as unusable.

**Cause.** An old spool has a section only in a segment's first part, which had been published, and in the track's file, which
the restart had replaced.

**Fix.** Such parts wait. The gateway asks the origins for the stream's sections before its first upload, and selects one by the
hash that the old spool has. It holds its watermark meanwhile, so the later run does not overtake them.

**Other attempts.** Parsing them with the track's newer section needs no request, but that section can have other sample defaults.

**Cost.** One round trip before the first upload, only with such parts. If the stream was deleted or its section has expired on
the origins too, nothing can decode the parts, and they are removed with an error.

**Test.** `parts_whose_section_only_the_origins_have_are_uploaded`, and `upgrade_discards_end_of_spooled_run.py`.
