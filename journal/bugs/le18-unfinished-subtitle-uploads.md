# LE18: unfinished subtitle uploads ignored `buffer_limit_mib`

A model tester held 500 uploads of 2 MB open, and the gateway grew to 1 GiB. Text bodies leave the stream's core, which counted the buffers.

Each request reserves its bytes, and gets 503 beyond the stream's share. See `unfinished_requests_share_one_limit_until_they_end`.

That test covers the accounting; only the case sends real requests.
