# AF1: the subtitle playlist of a scheduled clip steps back after a reboot of two origins

**Found by** a model auditor, as the one violation of P2c in its record.

**How it showed.** For about 0.3 s after an edge had followed the rebooted origins, the text playlist of a clip with a future `end` had 1 segment instead of 6.

**Cause.** The edge lists the stream anew: text at once, and audio and video when it holds their parts. Only those decide a scheduled end, so without them the clip had just its first segment.

**Fix.** The request is held while no audio or video is listed. If only a dead track were listed first, the playlist could still be short. We have not seen that.

**Tests.** `text_of_a_scheduled_clip_waits_for_the_listing_of_the_media`, and `reboot_shortens_text_of_scheduled_clip.py`.
