# ME7 and LE7: a confirmed event was never signalled

A model tester of events lost a break's end during a hole and after the last video. Another lost an event that preceded the stream's first
section. Events waited in the source table for a later append of their run, which could fail to come. A tick dropped them if the name had no
source, and a standby's margin also applied after a hole.

They now wait in a feed, with the identity and retention of cues. The stream remembers the dates of its latest 16 selections, so an event
gets its date even after its run was replaced. See `event_is_signalled_before_during_and_after_the_media_of_its_run`.

My first rule published an event without a run name at once if its time agreed with the current run. The random test put the next run's
events on that run in 3% of its seeds. Such an event now waits for later media of the run, for the next run, or for the end.
