# FR5: NAL units in separate RTMP messages became separate samples

**Found by** a model tester who reproduced public field reports.

**Symptom.** 250 pictures gave 500 samples, none of which decoded rightly.

**Cause.** Each message became one FLV tag, and each tag one sample.

**Fix.** A message continues the previous picture if its first slice does not begin one, or if that picture has no slice yet.
Equal timestamps do not decide, because two whole pictures can share a millisecond.

**Test.** `flv::tests::messages_of_one_picture_become_one_frame`

**Cost.** H.264 from RTMP waits for the next video message: one frame of latency.
