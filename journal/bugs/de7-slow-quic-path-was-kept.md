# DE7: a node stayed on a QUIC path that could not carry the stream

**Found by:** A model tester of delivery.

**How it showed:** A firewall limited UDP to 2 Mbit/s. After 5 s of loss on TCP, parts were up to 31 s late, although TCP was clean again.

**Cause:** A report of loss never expired, at either end. QUIC was left only when silent, and its replacement changed back at once.

**Fix:** A silent QUIC connection, or a live part that is 1 s late from an upstream that answers probes, selects TCP. QUIC then needs a new report,
after a pause that grows eightfold with each failure. A server stops reporting after 1,000 segments without loss.

**Wrong guess:** That little else makes a part so late. On a machine that was short of CPU time, `packet-loss-2` left QUIC 42 times, which would have lengthened
the pause to minutes. It now ends when parts are late on TCP too.

**Cost:** A part that is late for another reason also moves a lossy path to TCP, for at least 0.8 s. Each attempt of a slow QUIC path stalls viewers once.

**Test:** `live_parts_leave_a_slow_quic_path_and_return_to_it_ever_more_rarely`, and the case DE7.
