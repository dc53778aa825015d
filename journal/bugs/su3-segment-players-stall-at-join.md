# SU3: whole-segment players on a limited link stalled when they joined a busy edge

**Found by** a model tester of the edge's limits. 49 to 83% of such players stalled, about 2 s after they had started.

**Causes.** Their segments waited for idle time from 1 s after the admission, when the first had only just arrived. And a full socket restarted the
timeout of that wait, so a segment could advance by one socket buffer in each 600 ms.

**Fix.** A new viewer's connections load without deferral for 5 s, which covers three segments. The timeout belongs to the body.

**Tests.** `new_client_and_its_siblings_load_three_segments_without_deferral`, `full_socket_does_not_postpone_the_timeout_of_bulk_output`, and the case SU3.
