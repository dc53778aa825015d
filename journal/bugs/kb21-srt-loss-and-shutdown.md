# KB21: SRT published corrupt video after a loss, and discarded its last media

**Found by** the documentation's list of limits; a model tester wrote the scripts.

**Symptom.** Three missing datagrams gave three segments with decoding errors. With a latency of 3 s, 8.9 of 12 s were published.

**Cause.** ffmpeg copied damaged frames. libsrt discards the packets that wait for their delivery time when the sender's shutdown
arrives.

**Fix.** The bridge reads the transport stream itself, and drops copied video from a continuity error to the next key frame. It
also owns the public UDP port, relays the datagrams to ffmpeg on loopback, and holds a shutdown for the agreed latency and 0.2 s.
`-tsbpd 0` was not tried: it would make `--srt-latency` meaningless.

**Test.** `ts::tests::missing_packet_is_a_loss_and_a_repeated_one_is_not`,
`run_splitter::tests::loss_drops_copied_video_up_to_the_next_key_frame`,
`srt::relay::tests::only_a_shutdown_waits_for_the_agreed_latency`

**Cost.** One more hop for each datagram. The next sender is accepted that much later. A loss of a multiple of 16 packets inside a
frame without a length stays undetected.
