"""history_load.py requests no DASH segment, and exits with 0 although its viewers crash.

Promise: docs/cases.md: the record is checked against each promise.
Trigger: any run. `--control` counts the segments of the whole-segment HLS players instead.
Expected: the record has DASH segment requests, and no viewer ends with an exception.
"""

from history_checker import *

with tempfile.TemporaryDirectory() as directory:
    script = Path(sys.modules["history_checker"].__file__).with_name("history_load.py")
    arguments = ["--duration", "12", "--profile", "calm", "--viewers", "40", "--output", directory]
    result = subprocess.run([sys.executable, script, *arguments], capture_output=True, text=True, check=False)
    requests = read_directory(directory)["request"]
player = "segment" if "--control" in sys.argv else "dash"
count = sum(request["player"] == player and bool(re.search(r"/s\d+\.m4s", request["path"])) for request in requests)
print(
    f"{count} {player} segment requests, {result.stderr.count('Traceback')} exceptions, exit status {result.returncode}"
)
sys.exit(2 if not requests else int(count == 0 or "Traceback" in result.stderr))
