# Node identity, secrets and listener limits

## Problem

Edges run at outside providers, so whoever controls one has all of its files. That must not allow
publishing, voting, steering or fetching from an origin. A NAT or a test proxy may be on any link,
so an address says nothing about who is at the other end. Certificates, tokens and the list of
nodes must change without restarts.

## Identity

These options were compared on paper; only the last was built.

| Option | Why not |
|---|---|
| One shared cluster secret | Every edge would hold it |
| One authority per role | It separates roles but not names, and the one-fetch promise is counted per shield. It also makes three authorities to rotate |
| The role in the subject, with a custom verifier | We would own certificate verification code |
| One DNS name, `NAME.ROLE.livetier.internal` | Chosen. The client passes it to the stock rustls verifier as the server name |

The public certificate is a separate one, without that name and without client authentication, so an
operator can replace it with one from a public authority.

Revocation is membership: a server refuses a name that its configuration does not list. The first
version checked this only during the handshake. A cluster test that removed a running edge showed
it still connected 60 s later, because connections between tiers never end by themselves. Servers
now also wait for the caller's removal.

## One configuration file for all hosts

Per-host files could omit what an edge does not need, but then 131 files differ, and an operator
cannot check a rollout by comparing one hash. With one file it must hold no secret, so it has the
SHA-256 of each token. A slow password hash would add nothing for 192 random bits, and would cost
time on every part. The price is that an edge's provider learns the topology.

Nodes poll the inode and change time of their files once a second. SIGHUP alone would need a
command on each of 131 hosts, and a certificate renewal tool would need a hook. A certificate and
its key share one file, so that no reload can see half of a rotation.

## Connection limits

Refusing connections at the limit lets 2,048 silent sockets lock out an encoder. The server instead
evicts, and connections without a successful response go first. Two first guesses were wrong, and
both were found by reading how real clients behave:

- An encoder's first upload is a chunked request that lasts a whole segment, so it had no success yet
  and would have been the first victim. A running handler now counts as a success. A request without
  a token returns at once, so it gains nothing from this.
- The 10 s limit first ran until the first *successful* response. That would close the connection of
  a client that polls `/readyz`, or retries a 503 during a loss of quorum. It now runs until the
  first complete request head.

`every_listener_closes_malformed_oversized_and_stalled_connections` opens about 300 stalled connections on
each of 13 listeners, and sends each a 64 MiB head and 1 MiB of random bytes. Peak resident memory
in a debug build that also carried the demo stream was 36 MiB on the origin, 25 MiB on the gateway,
26 MiB on the shield and 26 MiB on the edge. The test failed on the edge's first, hyper-based
server, which had no limit for a request head. It failed once more on the current server, because
a cleartext connection that never sends a byte falls under the 75 s idle limit there. That is the
intended limit, and the test now skips that one combination.

## Steering commands

Sending an update to all three origins at once is the quickest way round a dead one. But a paused
origin would apply its copy when it resumes, possibly after a later update. The command therefore
reads from all three, and sends the update to the first that answers. An origin that pauses between
those two requests can still apply it late; closing that window needs a version in the update.
