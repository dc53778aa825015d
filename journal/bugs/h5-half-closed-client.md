# H5: a half-closed client got no response

**Found by:** A model tester of the HTTP server.

**How it showed:** After `shutdown(SHUT_WR)`, a request got nothing or a cut body.

**Cause:** The end of the input closed the connection.

**Fix:** On HTTP/1 it closes the connection only after the last response. A socket error still closes it at once.

**Cost:** The held request of an HTTP/1 client that has left stays until it is answered, because a close and a
half-close look the same.

**Test:** `half_closed_client_gets_all_its_responses`; both scripts of H5.

**Found in the first fix, by a model tester:** Clients that left with a held request filled a limit of 1,024 files. A
thread now keeps at most 64 half-closed connections
(`closed_clients_with_held_requests_keep_a_bounded_number_of_slots`).
