# IN14: a rejection by the origins did not reach the encoder

A model tester of the gateway filled the origins' table of streams. A new stream's heartbeats got 400, while its encoder got 200 and the media
stayed in the spool.

The core only knew that a call was invalid. It now keeps the origins' message, for a track after an append and for the stream or its run after a
heartbeat. Requests get 409 `incompatible` with that message until a call succeeds. Their media is still spooled, since a limit can clear.

The test is `rejection_by_the_origins_is_passed_to_the_encoder`.
