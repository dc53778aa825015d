"""Conformance cases. Each `check_*` coroutine of a module is one case."""
