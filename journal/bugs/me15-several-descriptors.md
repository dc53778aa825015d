# ME15 and CL8: SCTE-35 signals were lost or merged

A model tester of events sent a `time_signal` with two descriptors, whose breaks never ended. Another sent two kinds of break with one
identifier, and the second was dropped. One descriptor stood for a message, and only its identifier told breaks apart.

The state machine reads the whole message, and adds an event for each start and end. Copies and pairs also need a common segmentation type.
A cancellation, or a corrected announcement, ends the pending break with the duration 0. See
`every_descriptor_of_a_message_starts_or_ends_its_break_once`, `breaks_of_two_types_may_have_one_identifier` and
`announced_break_can_be_cancelled_moved_or_corrected`.

Parsing in the state machine needs no new field, and serves old gateways and the ingest API alike, but stored logs now depend on the parser.
I first meant to remove a cancelled start from HLS playlists, which promise P2b forbids.
