# ME16: a playlist inside a break lacked its start

A model tester of events requested a clip inside a break without a duration. A start was listed and retained only until its planned end.

It lasts until its end event, and for an hour if it has neither that nor a duration. A start and its end expire together. See
`start_of_a_break_is_listed_and_retained_until_its_end`.

While an overrunning break has no end yet, it cannot be told from one that returned by itself. An open break holds back the expiry of later
events.
