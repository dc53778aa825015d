# OP16: one request hid a connection's downloads from the usage records

**Found by** a model tester of the operator's tools: 6 MB of a protected stream counted as 0.

**Cause.** Bytes counted for the stream of the connection's latest request, and a request for an unknown stream removed the meter.

Keeping the meter, as proposed, fixes only that example: a request for a free stream, or with another token, takes the bytes as well.

**Fix.** When the meter changes, the responses that are still unsent get a counter that belongs to the previous one. A connection that
keeps its stream pays one test of an option for each frame, and an empty loop for each turn.

**Test.** `later_requests_of_a_connection_do_not_take_the_bytes_of_an_open_response`, and the case OP16.
