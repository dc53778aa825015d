# H3: unread documents exhausted memory

**Found by:** A model tester of the HTTP server.

**How it showed:** 400 connections without a token sent 4.7 MB of requests, read nothing, and took 2,457 MiB.

**Cause:** Documents are rendered for each request. The only limit was per connection, and the cache's limit covers only
media.

**Fix:** The edge marks the bytes of documents. After each 16 MiB of new ones, a thread adds up what its connections
hold, dividing a shared document among its references, and resets the largest holders beyond 64 MiB. The check follows
the allocations and not the clock, so a fast flood cannot outrun it.

**Cost:** One pass over a thread's connections for each 16 MiB of documents.

**Test:** `unread_documents_of_all_connections_have_one_limit`; `unread_documents_exhaust_memory.py`.
