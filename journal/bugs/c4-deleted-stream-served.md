# C4: a cut-off edge served a deleted stream under its reused name

Found by a model auditor of the whole cluster. An ended stream was deleted and created again while an edge had no path.
That edge answered `master.m3u8` with the old epoch in 7 of 7 trials.

## Cause

"Ended" was taken to mean "immutable". That holds for paths with the epoch, but not for those with only the name. A live
stream had the same fault for 700 ms, because a document waited only 25 ms for the read barrier.

## Fix

Multivariant playlists and DASH manifests always wait for the read barrier.

At first an ended media playlist did not, since its path has the epoch, and the documentation was weakened to say so. A model
tester's recorded histories then had such a playlist after its stream's deletion in 5 of 8 runs, against the read barrier's
promise. It now waits for the barrier too. A blocking reload that the end releases needs none, as before.

## Other attempts

An earlier fix accepted a confirmation of 700 ms, and delayed the reply to every `DELETE` by as much. That ties the
origins to a constant of the edges, and cannot work for an edge that is farther away.

## Cost

A join takes one more round trip to the origins where that is over 25 ms. An edge without a path no longer starts the
replay of an ended stream, and refuses its media playlists, so a viewer there cannot change renditions.

## Test

`edge_without_a_path_refuses_the_documents_of_an_ended_stream`.
