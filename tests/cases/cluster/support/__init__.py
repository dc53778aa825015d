"""The library of the bug reproductions. It uses the playlist parser and the TCP proxy of audit/blackbox."""
