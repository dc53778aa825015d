# HI6: an event moved when the dates stepped back

A model tester of the recorded history found it missing from a clip, and 1.9 s off in DASH. The manifests used the date that the event got
by the period that was current at its request.

They look up the media that has the event's program date. See `announced_event_keeps_its_program_date_when_the_dates_step_back`.
