# G62: 0.7 s of dropped frames caused a discontinuity without a key frame

**Found by** a model tester of the gateway.

**Symptom.** Shaka skipped about 2 s of intact video.

**Cause.** The period ended once the undeclared time exceeded one part target, which one long frame can do.

**Fix.** The limit is now 1 s, the longest frame that does not count as lost media.

**Cost.** A track's listed durations can lag its timestamps by up to 1 s, until later parts have declared the difference.

**Tests.** `tests/cases/run G62`.

**Open.** A longer dropout is a hole, which needs a discontinuity. The frames after it have no key frame, and discarding them
would lose confirmed media. The case `long` is an expected failure.
