# K26: refusing every hint or every join passed every promise

Found by a model reviewer of the checker.

**Symptom.** 842 refused hints, or 149 refused multivariant playlists, passed without any fault.

**Cause.** Only refusals of named media and of reloads were judged.

**Fix.** P2d allows a refusal, but not for ever. Refusals of hints, of media that another edge named, or of multivariant
playlists are a violation once they occur in 5 consecutive seconds, with a path and outside an overload. That is longer
than the 3 s that P4a allows for retries. A hint that was held first does not count, because its track may be idle.

**Cost.** The history keeps those refusals by the second, instead of by 10 s. Sparser refusals still pass.

**Tests.** `tests/cases/run K26`, `edge_with_a_path_must_not_refuse_hints_or_joins_in_five_consecutive_seconds`.
