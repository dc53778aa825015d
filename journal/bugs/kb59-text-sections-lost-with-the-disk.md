# KB59: a gateway without its `text/` directory refused CMAF subtitles

A model reader of the manual listed this documented limit: the segments got 412 until the encoder sent its section again, which a packager
never does. The same happened when a run moved to another gateway. The origins kept the sections of audio and video, but not these.

A named run's feed now keeps its section, and a gateway asks for those once for each run. See `origins_keep_the_sections_of_a_named_run`.

The cost: if a gateway has not seen a run begin, that run's segments without an audio or video extension wait up to 0.5 s for the reply.
Runs without a name still get 412. Their next encoder may use the same path for audio, which a restored section would turn into text.
