# V5: stock players died at a drain after their standby edge had died

Found by a model tester of players. They polled the dead edge for ever, and then had only two dead pathways.

## Cause

HLS and DASH give a player one steering URL. After an error, hls.js (`scheduleRefresh(this.uri)`), Shaka
(`requestInfo(uri)`) and dash.js (`reloadUri`) all repeat it. No server can change that URL any more, so such a player
cannot learn of a clone.

## Fix

The playlist names a second edge of each provider, and every steering manifest lists the unused pathways last. A player
without steering reaches them after an error.

That was enough for hls.js. Shaka still froze: it tries only the first two pathways for a part, and keeps the part's
URLs. So it polls a third edge, and any two failures leave it either steering or a pathway. It is recognized by its
first request, which reports no pathway.

dash.js reloads its manifest from the active pathway, and resolves a relative `RELOAD-URI` against that manifest's steering
URL. So it gets only a path while the stream is live. It then followed `steer` after one failed poll.

A model tester then found that dash.js froze for good when its edge died after `steer --weights b=100`. A provider without a
weight was never polled, so steering died with the active edge, and only steering moves dash.js's reloads. a62ee36 had needed
no reloads. A reloaded manifest now names any running standby before the active edge
(`dash_js_polls_a_standby_without_a_share_instead_of_its_only_edge`).

hls.js and Shaka read the multivariant playlist once, and no other response can change their steering URL. They repeated it
20 and 38 times in 20 s (`stock_players_ignore_steer_without_their_host.py`, an expected failure). So each still ignores `steer` and `drain` while its steering host is down. Only an address that several edges
serve, as in `edge.provider_urls`, avoids that.

## Cost

A steered multivariant playlist is twice as long where providers have two edges. Shaka needs a handshake when it changes
provider.

## Test

`playlist_and_manifest_name_a_spare_edge_of_each_provider`, `shaka_polls_neither_of_its_first_two_pathways` and
`dash_js_polls_the_host_of_its_manifest_while_it_reloads_that`.
