# O24: a peer stayed connected to a replaced origin, and acknowledged parts were lost

**Found by** a model tester of the operator's tools. One peer and the old process formed a quorum, and the other peer
and the new process another. 20 to 23 of 68 parts were lost.

**Cause.** A connection read the address only when it was opened.

**Fix.** A connection is closed when the address changes, and the old process is then
[ignored](o1-replaced-machine-boots.md). The new one votes only when both peers answer it. The first attempt dropped the
connection's future, and the test still failed: hyper drives the socket in a task of its own for as long as a request is
open. The socket is now shut down. A model tester then lost parts through a peer that never got the new address: the
replacement had reached it by the detour, and the old process, when it resumed, raised its own
[lineage](c8-restart-beside-a-lost-origin.md). Now each message carries its lineage, and one that is not the latest has
no effect on the log. A process that learns of a later lineage must recover with both peers.

**Cost.** One more descriptor for each connection.

**Test.** `peers_leave_a_replaced_origin_that_still_runs` and
`replaced_process_forms_no_quorum_with_a_peer_that_has_its_address`.
