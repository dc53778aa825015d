"""A source whose picture and sound each state their time, and the difference between the two in a player."""

import asyncio

from .browser import Player
from .environment import require_condition

# The picture shows its frame number as 20 vertical bars, and the tone's frequency rises by 100 Hz a second.
NUMBERED_FRAME_FILTERS = "geq=lum='255*mod(floor(N/pow(2,X)),2)':cb=128:cr=128,scale=160:90:flags=neighbor"
RISING_TONE = "aevalsrc=sin(2*PI*(500*t+50*t*t)):s=48000"
INSTALL_ANALYSER = """(() => {
  const video = document.querySelector("video"), context = new AudioContext({ sampleRate: 48000 });
  const analyser = new AnalyserNode(context, { fftSize: 8192, smoothingTimeConstant: 0 });
  context.createMediaElementSource(video).connect(analyser).connect(context.destination);
  video.muted = false;
  window.measureTimes = () => {
    const levels = new Float32Array(4096);
    analyser.getFloatFrequencyData(levels);
    const frequency = (levels.indexOf(Math.max(...levels)) * 48000) / 8192;
    return [observation.samples.at(-1)[1] / 30, (frequency - 500) / 100];
  };
})()"""


async def measure_sound_leads_s(player: Player, is_sending) -> list[float]:
    """Returns how far the sound is ahead of the picture, every 0.5 s from second 41 of the source on, while `is_sending()`."""
    require_condition(await player.wait_until_playing(10), "the player did not start before the first dropout")
    await player.evaluate(INSTALL_ANALYSER)
    leads_s = []
    while is_sending():
        await asyncio.sleep(0.5)
        video_time_s, audio_time_s = await player.evaluate("measureTimes()")
        if video_time_s > 41 and audio_time_s > 30:
            leads_s.append(audio_time_s - video_time_s)
    require_condition(len(leads_s) >= 5, f"only {len(leads_s)} measurements follow the last dropout")
    return leads_s
