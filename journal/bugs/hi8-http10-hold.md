# HI8: an HTTP/1.0 request was held past the limit

**Found by** a model tester of recorded histories: the status line for a future segment came after 7.0 s, against a limit of 6.5 s.

**Cause.** The edge stops timing a request when it starts the response. HTTP/1.0 has no chunked coding, so the server keeps the head of a growing segment until its end.

**Fix.** At three target durations the edge asks the server whether it still withholds the head, and then resets the response, which becomes 503.

**Test.** `growing_segment_is_not_withheld_from_http10_beyond_three_target_durations`, and the case HI8.

**Cost.** An HTTP/1.0 client that asks two segments ahead can need a second request.
