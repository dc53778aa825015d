# C1: a delayed copy of a request reached a later stream

**Found by** an audit by a model. It let a request time out at one origin, repeated it at another, and created the
stream again. The first copy then deleted the new stream with its acknowledged parts in 8 of 9 trials. Other copies
ended it, or gave it old media or an old initialization section.

**Cause.** The log applied each proposal once, but two copies of a request are two proposals, and a command named only
the stream.

| Option | Result |
|---|---|
| Require a header with the epoch | Exact, but every existing client would stop working |
| Bind a request to the epoch at its arrival | Misses a copy that a partition held between client and origin |
| Drop requests whose connection has closed | A hedging client keeps its connection open |
| Refuse a doubtful request with 409 | A client with an idle connection would fail for good |
| Refuse it with 503 (chosen) | Clients already repeat after 503, and a copy has nobody to repeat it |

**First fix, since deleted.** The sequencer counts requests, and calls that the revision. Each request gets a revision that was reached
before it was sent: from a header, from the last reply on its HTTP/1.1 connection, or from the connection's opening. It
is refused if its target has changed since. On HTTP/2 a reply proves nothing about the requests behind it, so only the
connection's own effective writes count. A request that confirms the current value also overrides older ones in flight.

**Failed attempt.** The first version dated a connection by its accept, unless the origin's timer had stalled for 300
ms, and accepted any request younger than 100 ms, for the sake of lagging followers. A model reviewer broke it with a
pause of 200 ms, in 12 of 20 trials. Now a connection is dated by the last time at which the kernel reported an empty
accept queue. A young request may miss one change of its target, never two, and a harmful copy always follows two: its
repetition and the later change.

**Remaining.** A client without the headers is unprotected against a delay before its connection opens, as in a proxy,
unless it has closed that connection. The origin cannot tell such a copy from a new request.

**Cost.** One 503 on each idle connection of a client that reuses a name. Without the revision header, a connection's
first command waits 10 ms for a close. Each ingest listener polls its accept queue every 5 ms. Log entries have [format
version 2](../format-versions.md).

## Why the remainder has no fix

Take two histories. In both, a client deletes a stream, creates it again and uploads a part. Then a connection opens and
sends `DELETE /v1/streams/final` without further headers. In the first, that is a copy of the earlier deletion, which a
proxy has held. In the second, it is an operator who wants the new stream deleted. The origins receive the same bytes at
the same times, so they act alike. The public interface requires the deletion in the second history, and durability
forbids it in the first. `request_held_by_proxy_reaches_next_stream.py` is both histories: it has no real proxy, and
simply sends the request late. The same pair exists for an end, a section and a part.

| Option, on paper | Why it fails |
|---|---|
| Answer 503 to the first such request, and accept its repetition | Two held copies, or a proxy that retries after 503, still delete the stream. Every script that deletes a reused name with one `curl` fails. |
| Refuse such requests for some time after a creation | A longer delay still deletes the stream, and a correct deletion fails meanwhile |
| Refuse a request that equals an earlier one | Every deletion of a name equals the previous one |
| Trust only requests without `Via` or `Forwarded` | A TCP proxy adds no header |
| Require `Livetier-Epoch` or `Livetier-Revision` | Exact, but it removes the documented requests from the public interface |

Only the client can tell the histories apart, with either header.

### The attempt, and the proof as scripts

An origin's reply and effect depend only on the bytes that it receives, their times and its own random numbers. So it is enough to
give two histories with equal input and contradictory requirements. Each pair below is one script, whose option changes only the
expected result. Any build, also a randomized one, has pass rates that sum to at most 1 within a pair.

A build was made with both remaining options. It refused a deletion of a reused name without `Livetier-Epoch`, and compared parts
without `Livetier-Revision` with the latest discontinuity, by their connection's last reply. Each script ran once.

| Script | Requirement | Unchanged build | Attempt |
|---|---|---|---|
| `request_held_by_proxy_reaches_next_stream.py` | The new stream survives | Fails | Passes |
| The same, `--second-deletion` | `DELETE` deletes the stream | Passes | Fails: the stream stays |
| `delayed_request_crosses_discontinuity.py part no-headers` | The old encoder's part is refused | Fails | Passes |
| The same, `own-part` | A valid part gets 201 while a quorum exists | Passes | Fails: 503 |

The attempt was not kept. Its first half takes the deletion of a reused name away from every client without the headers. Its second half is
only a trade: a client that repeats after 503 would be safe from a delay on an open connection, though not from one in a proxy.
In exchange, each idle connection of a client without the headers gets a 503 after every discontinuity, with no fault at all.

## The ending: the client must say

The proof leaves one exact option, and the interface now takes it. A request with neither header gets 428 if its target has had a
predecessor: an earlier stream of the name, an earlier writer or an earlier section. The state machine decides that from the log
alone, so all origins agree and no clock is involved. The dating of connections, the polling of the accept queue every 5 ms, the
wait of 10 ms for a close, the tolerance for young requests and the closing of HTTP/2 connections are deleted.

| Question | Options | Choice |
|---|---|---|
| Which parts need a header after a discontinuity? | Only the first of each track, which is all that a sequential encoder can have in flight; or all | All. An encoder that gives up on a part and sends the next has more in flight, and one rule is easier to follow. |
| Does a request without an effect get 428? | Always; or never | Within one stream never, so a repeated part still gets 200 and a discontinuity stays idempotent. |
| Does a discontinuity at the start of a stream count? | Always; or only if another writer has sent something | The latter. An encoder that names itself before its first section is the only writer. |
| Does a deletion that got 404 use the name? | No, by the letter; or yes | Only for later ends and deletions. A script that deletes a name and then creates it would otherwise lose its stream to a copy of that deletion. |
| How long does a tombstone last? | The latest 4,096; or for good | For good, because a delay has no bound. |
| How is a repeated write recognized? | By a hash of the command; or by comparing it with the state | By the state. A hash of an encoding would change with each added field, and differ between releases. |

**Remaining.** The interface accepts `Livetier-Epoch` alone, and an epoch does not tell two writers or sections of one stream apart.
So a client that sends only that header can still have a copy cross a discontinuity or restore a section. Neither header is
required of a description or a steering update on a first stream with one writer, so a copy of one without `Livetier-Revision` can undo a later one. The dating of
connections caught some of these copies. Our own clients send the revision.

**Cost.** A client that reuses a name, restarts or changes its section must send a header. `livetier stream end` and `delete` do it for the operator.

**Tests.** `crates/storage/sequencer/tests/commands/preconditions.rs` has each variant, on a state that has been through a snapshot.
Each of six mutations, which removed one rule each, failed at least one of them.
The two scripts that asserted the opposite of their twins, `--second-deletion` and `own-part`, now state a precondition, and so differ from them.
