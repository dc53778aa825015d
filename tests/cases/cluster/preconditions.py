"""What a client that still means its request does after an origin's 428."""

REVISION_HEADER = "livetier-revision"


def add_precondition(headers: dict | None, status: int, reply_headers) -> dict | None:
    """Returns the headers with which to repeat a request that got `status`, or None if it needs no repetition."""
    if status != 428:
        return None
    return (headers or {}) | {REVISION_HEADER: reply_headers[REVISION_HEADER]}
