# CL2: session tickets cut off ffmpeg's segments over HTTPS

A model tester found it with ffmpeg's HLS muxer and a round trip of 20 ms: 0 and 120 of 360 frames arrived.

ffmpeg writes a segment and closes its socket without reading. The gateway's TLS 1.3 tickets arrived after that, so ffmpeg's kernel reset the
connection and discarded what it had not sent. The gateway's listener now sends no tickets, and the tester's script passes.

The test is `https_listener_sends_nothing_before_the_reply`. An encoder can no longer resume a TLS 1.3 session, which ffmpeg never did.
