# V26: Shaka froze when the only audio track rejoined

**Found by** a model fixer of V23. Unmodified Shaka still freezes after an absence of over 10 s.

**Symptom.** After 8 s without audio, Shaka on HLS played one more part and froze (3 of 3). After 11 or 12 s it did not play again,
on HLS or DASH.

**Causes.** Shaka makes a segment of a hint that follows a closed segment. A reload replaces its segments from the start time of the
first one with parts. After 3 target durations of gaps, that was the rejoined segment, which began 11 ms after the hint. The hint
stayed, and Shaka waited for its next part for ever.

Shaka also buffers only 10 s of video. Across a longer absence it has no range with both tracks to jump to.

**Fix.** The segment before the gaps keeps its parts up to the skip boundary, so Shaka replaces everything after it. It then played on
after 6 and 8 s (3 of 3).

**Failed attempts.**

- No hint after 2.5 target durations of gaps. Shaka then raised the critical error 1011 at the last gap, and the low-latency profile
  requires a hint.
- `bufferingGoal` of 30 s in `shaka-config.json`. Shaka crossed 11 s on DASH, and 12 s on HLS in a run where the audio rejoined exactly
  at the hint's time. Beyond the skip boundary the first cause remains, so the setting was not kept.

**In the page.** `web/shaka-recovery.js` crossed 14 s. Seeks alone left Shaka on the old hint. Without hints it raises error 1011 at the newest gap, which
its default handler does not retry, so the module also calls `retryStreaming`.

**Cost.** One segment's parts stay for up to 6 target durations instead of 3, only before gaps.

**Test.** `segment_before_gaps_keeps_its_parts_up_to_the_skip_boundary` and `tests/cases/run V26`, whose longer absence is an
expected failure.

## The module still froze

With the module, Shaka froze in one of two runs, and in 4 of 4 on a busy machine. Shaka reports error 1011 when it would *load* the gap,
which was 1.7 s before its position reached it. The module took the audio that was still buffered for the end of the gap, and
stopped its checks. It now remembers where the audio ended at the error, and stops only in audio beyond that. Shaka then played on in 3 of 3
runs on the same machine. `web/tests/recovery.spec.ts` has the sequence.
