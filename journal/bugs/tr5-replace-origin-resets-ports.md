# TR5: `replace-origin` reset the origin's ports

Found by a model tester in a match-day trial. An origin with a `base_port` got the ports 8400 to 8404, and `init` then
refused the host list.

## Cause

The command carried over only `region`.

## Fix

It carries over every key of the host list that it is not given. A `bind` or `public_host` that is an IP address belongs to
the old machine, so the command asks for a new one.

## Cost

None.

## Test

`replacement_keeps_the_ports_of_the_origin` and `listed_options_are_those_of_the_line`.
