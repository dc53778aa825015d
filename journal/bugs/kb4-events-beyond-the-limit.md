# KB4: events beyond 1,024 were ignored

A model tester showed this documented limit with a content identification every few seconds, after which no break was signalled. All events
shared one limit, and its refusal was ignored.

Breaks and other messages have 4,096 each. An event track's upload beyond a limit gets 409, and the gateway sends the two kinds apart. See
`other_messages_are_refused_at_their_limit_and_leave_room_for_breaks`.

Evicting old events would break promise P2b. The cost: an MPD can have eight times as many events. No request can fail for an `emsg` box or a spooled
event beyond a limit, so the leader's status has a warning while the stream lacks room for the longest message.
