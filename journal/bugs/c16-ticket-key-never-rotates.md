# C16: the TLS ticket key never changed

**Found by** a model that audited the TLS code. A TLS 1.2 ticket holds the session's master secret, so one stolen edge
disk opened every recorded TLS 1.2 session of its provider. A TLS 1.2 connection was also cut at 2^23 records.

| Option | Verdict |
|---|---|
| Derive an hourly key from the fixed secret | Gains nothing: the thief has the secret |
| A random key in each process | Nothing resumes after a failover or a restart, which is when it matters |
| Distribute random keys through the shields | Shields would hold viewers' secrets, and a cut-off edge would drift apart |
| A hash chain, with the old link erased from memory and disk (chosen) | No messages. A stolen edge opens the last 7 hours, and later ones until the key is replaced. |

**Fix.** That chain, from an earlier tree that never landed. A TLS 1.2 connection drains at its record limit.

**Found in the first fix, by a model reviewer.** Each distribution gave the edges the start of the chain again. `init` now
advances it first (`init_distributes_no_expired_ticket_secret`, `apply_restores_ticket_seed.py`).

**Not changed.** The audit also noted that the record layer reuses the sequence numbers of records that
the socket refused. Their ciphertext never leaves the process, so no client can observe that.

**Fuzzing.** The target `tls_records` runs the record layer against a rustls client. It found nothing in 122,058 runs, and
found a planted error in the reuse of sequence numbers within a minute. Its client cannot send authentic records with malformed content.

**Cost.** An edge needs write access to its secrets. Tickets of 0.1.0 cause one full handshake. The operator's copy
advances only at each `init`.

**Tests.** `stored_secret_cannot_open_an_expired_ticket_whatever_the_clock_says`,
`generated_seed_is_erased_and_every_rotation_schedule_gives_the_same_file`,
`record_limit_changes_a_tls13_key_and_drains_a_tls12_connection`; `ticket_key_never_rotates.py`.
