"""`livetier fleet --audience` must exit with 2 if no playlist loads within 5 s.

Promise: FL-1 (docs/fleet.md: status 2 means that "no media playlist could be loaded within 5 s").
Trigger: the audience file names a stream that does not exist. The control gives the same URL on the command line.
Expected: exit status 2 after about 5 s, with the cause.
"""

import time

from checker_support import HOST, IS_CONTROL, run_case, run_command


def find_bug(cluster):
    url, path = f"http://{HOST}:{cluster.edge_port}/live/unknown/master.m3u8", cluster.directory / "audience.toml"
    path.write_text(f'endpoints = [{{ url = "{url}" }}]\n[[groups]]\nviewers = 2\n')
    start_time = time.monotonic()
    result = run_command("fleet", *([url] if IS_CONTROL else ["--audience", path]), "--duration", 15)
    if result.exit_status != 2:
        return f"exit status {result.exit_status} after {time.monotonic() - start_time:.0f} s"


run_case(find_bug)
