# O21: old origins exited during a rolling upgrade

**Found by** a model tester of the operator's tools. An upgraded origin committed an entry that the other two could not
decode.

**Cause.** The log gained a kind of entry without a new protocol version.

**Fix.** The replication protocol has version 2, and each connection begins by checking it. Origins of different
versions exchange nothing, and the status names the cause. Payloads carry their own version.

**Cost.** Ingest stops from the second origin's upgrade until the third's, and caches of the other version are refused.

**Test.** `origin_refuses_the_replication_requests_of_version_1`.
