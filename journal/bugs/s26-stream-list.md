# S26: listing the streams deposed the leader

**Found by** a model tester of the origins. With 1,000 streams of 64 tracks, 10 requests for `GET /v1/streams` caused 8
and 10 elections.

**Cause.** 6.5 MB of JSON were built under the state's lock, on a thread that carries heartbeats.

**Fix.** One list at a time is built on a blocking thread, which locks the state for one stream at a time. The same
script then counted no election.

**Cost.** The streams of one list may be from different instants, all after the request.

**Test.** The script `stream_list_stops_ingest.py`. It depends on CPU speed.
