# The acknowledgement in one site

## The question for separate machines

On one machine, a message costs 0.05 ms and the three origins share one disk. So it cannot show how the 21 to 31 ms of the event divide
between round trips, bytes on the link, fsyncs and threads, nor what a change gains there. Three origins and a publisher can.
