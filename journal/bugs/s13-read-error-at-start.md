# S13: one read error discarded the rest of a file

**Found by:** A model tester of the origins.

**How it showed:** One EIO during the scan at start sealed the file short. With a second fault, 27 of 30 parts were
lost.

**Cause:** The scan took any error for the end of the file, and wrote an index of what it had seen.

**Fix:** Only wrong or missing bytes end a scan. After any other error the file stays unsealed, its readable parts are
indexed, and it is loaded again every second. It is deleted only when every live part has a readable copy elsewhere in
the store. Meanwhile the origin answers a peer's request for an unknown part with an error, so that the part does not
count as lost.

**Cost:** An origin lists its part directory once a second.

**Test:** `read_error_during_the_scan_discards_no_part` fails each read of a scan in turn;
`read_error_at_start_discards_parts.py`.
