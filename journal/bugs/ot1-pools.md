# OT1, OT9: a revoked pool kept its connections, and a truncated file lacked the first pool

**Found by** a model tester of the operator's tools.

**OT1.** After the pool `b-eu` was renamed to `b`, its member `b-eu-17` went on reading. The check for a revocation matched the member's own
name against the pools. It now uses the name in the certificate. Test: `member_is_revoked_although_its_name_fits_another_pool`.

**OT9.** A new table of the configuration followed the last one, which is an origin's, so a copy that ended there was valid. The nodes now
sort last. Test: `first_pool_is_written_before_the_origins`.
