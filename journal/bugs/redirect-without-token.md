# The redirect of a held reload dropped `?token=`

**Found by** a model that read the edge's code, and confirmed by the test below.

**How it showed.** A player sends its token in the query, and has a reload open while the stream's limits rise. The redirect to the playlist's new name
had no query, so the player got 403. Tokens in the path were not affected, since the redirect is relative.

**Cause.** A held request keeps only its parsed directives.

**Fix.** A held reload of a protected stream also keeps the query's token. The connection's cached token would need no allocation, but on a proxy's
connection it can be another viewer's.

**Test.** `redirect_of_a_held_reload_keeps_its_token`.

**Cost.** One allocation for each reload of a protected stream that has its token in the query.
