# S12: requests ignored their query

**Found by** a model tester of the origins. `DELETE ...?dry_run=true` deleted the stream, and a batch with `?writer=`
got another writer's section.

**Cause.** Handlers without parameters never parsed the query.

**Fix.** Creation, batches, end, deletion and steering updates answer 400 to an unknown parameter, and name it.

**Cost.** A client that sent such parameters must drop them.

**Test.** `query_of_a_request_without_parameters_is_refused`.
