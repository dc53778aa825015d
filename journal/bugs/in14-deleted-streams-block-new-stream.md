# IN14: deleted streams kept a new stream from being recorded

**Found by** a model tester of ingest.

**Symptom.** After 1,024 streams had been created and deleted within one window, a new one got 200 and was not recorded.

**Cause.** A deleted stream's empty sources stay for the window, and the limit counted every name that had one.

**Fix.** Under the rules of version 4, a deleted name counts only if a later run has media.

**Tests.** `deleted_streams_leave_room_for_a_new_one` in the sequencer.

**Cost.** The names of deleted streams, which only an administrator can cause, are limited by the window alone.
