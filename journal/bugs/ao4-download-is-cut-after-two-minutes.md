# AO4: a download was cut after 123 s

A model tester of the operator's tools downloaded a recording over a link on which it took 150 s. curl exited with 18 after 119 of 128 MB.

**Cause.** The server of the ingest, gateway and admin listeners counted a connection as idle from the moment its handler returned the head. It closed it 120 s later, and 3 s after that it dropped the body.

**Fix.** Every response body is passed on in frames of at most 256 KiB, and each frame that the connection takes restarts the idle timeout.

**Rejected.** Counting the request until its body is dropped would let a client that never reads keep its connection for ever. Counting the socket's writes would count HTTP/2 pings too.

**Tests.** `download_is_closed_only_if_its_client_stops_reading`, in virtual time, and `recording_download_is_cut_after_two_minutes.py`.
