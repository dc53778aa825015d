# Encoders and gateways under player load

## Problem

Gateway tests used scripted requests and no players. The checker needs a publisher's record, which a gateway
does not write, and a node's own account would not be evidence.

## Choice

Real ffmpeg, with a proxy on each side of its gateway. One records what was encoded, and the other writes the publisher's
record, so the checker is unchanged. Small pictures with filler data give the reference bitrates for little CPU time.

Two rules changed after failed runs.

- Uploads that got 409 are left out of the record. The checker took an abandoned position for a part that was never acknowledged.
- On a machine with a load of 100, gateways ran seconds behind, and the effects of faults merged. My first rule for
  such void runs excused any loss after a fault, and so passed the trailing-track fault of 0.1.0. The allowance is now 5 s,
  and that build fails again.

## What was found

**A padded track that trailed by a segment never rejoined,** because each tick padded it further. This was known. Its
first upload into a gap now stops the padding. In `encoder-late-track`, 0.1.0 loses the track for good.

**The backlog of a 30 s outage made viewers skip.** It was published within 2 s, which moved the 30 s live playlist
past players that were waiting to retry: 4 violations of P2a among 300 viewers. At four times real time there were none.
Keeping old segments listed for a while after a burst would also cover other publishers, but needs commit times at the edges. Not built.

My first pacer measured from the first part after the outage. A review showed that one part left in the spool
of a gateway that was down for an hour would have frozen the stream for 15 minutes. It is now a token bucket that
charges at most one part's duration and 0.5 s for each arrival.

**A gateway fell behind for good on slow origins.** With 200 ms per fsync a commit takes 600 ms, and a part lasts 333 ms.
After 30 s, parts were acknowledged 15.1 s after they were encoded. With a segment's waiting parts in one batch, the
worst was 2.8 s. One run each.

Reading the code for the same kind of fault gave two more, each now with a test. A backward jump of the clock at an
encoder restart discarded the new media. And a restarted gateway that declared another duration for its part in flight took
the conflict for a takeover, and discarded its spool.

## Not fixed

- Each takeover pauses the stream for 1.1 to 1.9 s, which stalls every player once.
- `livetier publish` exits if one of its tracks is padded. That happened once, at a load of 100, when a
  round of history batches took 8 s.

## The allowances removed

The 5 s of further loss, the free count of discontinuities and the skipped delay check of void runs are gone. A review then
found three more gaps. The recovery allowance followed every fault, and so covered nearly the whole of three scenarios; it now follows only
faults that cause a backlog. A takeover could lose 3.5 s, and may now lose one segment. And no scenario crashed a gateway with a
full spool, which `encoder-spool` does. The product passed all of that unchanged.

**Batches after an outage.** Two of six runs of `encoder-quorum-loss` missed the acknowledgement gate, with 178 and 211 ms.
The first upload after the outage carried a whole segment of every track, 4.7 MB, although the origins were fast. A batch now
holds four times the duration of the shorter of the last two uploads, which is what publishing at four times real time needs.
That also ended the batching of small parts, which a test noticed, so a batch may always have 256 KiB.
