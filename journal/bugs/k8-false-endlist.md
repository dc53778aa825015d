# K8: a false end of the stream passed

Found by a model tester of the checker.

**Symptom.** With EXT-X-ENDLIST on a live stream, every viewer stopped and every promise passed.

**Cause.** Players believed the tag, and the history did not record it.

**Fix.** The history records where each ended playlist stops. An acknowledged part after that breaks P2c. Requiring a
recorded end instead would fail a stream that an operator ended.

**Cost.** One more column in the history.

**Tests.** `tests/cases/run K8`, `playlist_may_end_only_after_the_last_acknowledged_part`.
