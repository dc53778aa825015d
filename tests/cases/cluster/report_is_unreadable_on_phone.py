"""A report must be readable on a phone.

Promise: the report declares a viewport of the device's width, and has styles for narrow screens.
Trigger: report.html of a short scenario is opened at a width of 360 px.
Expected: every verdict lies inside the viewport, and chart labels are rendered at 9 px or more.
"""

from checker_support import run_case, run_scenario
from page_support import run_page_script

SCENARIO = "duration_s = 5\n[stream]\nsize_scale = 0.05\n[[audience]]\nviewers = 4\n"
STATEMENTS = """
await page.setViewportSize({ width: 360, height: 740 });
await page.goto(input.url);
return page.evaluate(() => ({
  clipped_count: [...document.querySelectorAll("td .status")].filter((cell) => cell.getBoundingClientRect().right > 360).length,
  label_px: Math.min(...[...document.querySelectorAll("svg text")].map(
    (label) => parseFloat(getComputedStyle(label).fontSize) * label.getScreenCTM().a)),
}));
"""


def find_bug(directory):
    run_scenario(directory, SCENARIO)
    result = run_page_script(STATEMENTS, url=(directory / "output/report.html").as_uri())
    if result["clipped_count"] or result["label_px"] < 9:
        return f"{result['clipped_count']} verdicts are cut off, and chart labels have {result['label_px']:.1f} px"


run_case(find_bug, has_cluster=False)
