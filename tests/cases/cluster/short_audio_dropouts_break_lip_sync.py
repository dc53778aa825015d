"""Audio dropouts that are too short for a hole move the sound ahead of the picture in Chromium, and the error accumulates.

Trigger: that of dropped_audio_frames_break_lip_sync.py, but the input lacks 0.07 s of audio every 1.3 s.
Expected: after 17 dropouts, the time of the sound differs from that of the picture by under 0.1 s.
--control: the input has no dropout.
"""

from functools import partial

from dropped_audio_frames_break_lip_sync import run_scenario
from support.browser import run_player_case

if __name__ == "__main__":
    run_player_case(partial(run_scenario, dropout_s=0.07, interval_s=1.3, max_offset_s=0.1), edge_count=1)
