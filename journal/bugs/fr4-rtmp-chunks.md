# FR4, FR11, FR12: valid RTMP caused a panic or a disconnection

**Found by** a model tester who reproduced public field reports.

**Symptom.** Interleaved chunks caused `capacity overflow`. A date in `onMetaData`, or a type 3 chunk without the extended
timestamp, ended the connection.

**Cause.** rml_rtmp 0.8 has one buffer for all chunk streams, always expects that timestamp, and parses all AMF with an incomplete
decoder.

**Fix.** A dechunker and a session of our own, which read only a command's name, its transaction and the stream key. The library
still does the handshake and encodes the replies. Aggregate messages are split, and acknowledgements have the total. The first
dechunker took any full header for a new message; senders that repeat it in each chunk now work too. The fuzz target is
`bridge_input`. It was not run under libFuzzer; 371,714 random mutations of one sample of each container caused no panic.

**Test.** `rtmp::tests`. The tests of interleaving and of the timestamp fail when the library's two mistakes are put back; the one
of metadata was not run against the library.

**Cost.** About 450 lines to maintain.
