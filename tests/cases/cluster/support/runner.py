"""The entry point of a case, and its exit status."""

import asyncio
import inspect
import signal
import sys
import traceback

from .deployment import Deployment
from .environment import VoidRun


def run_case(run_scenario, fixture) -> None:
    """Runs the function or coroutine `run_scenario` with the value of the context manager `fixture`, and exits.

    `run_scenario` reports violations by returning one or a list, by yielding them, or with `Deployment.add_violation`.
    The exit status is 0 without one, 1 with one, 2 after a set-up error, and 3 after `VoidRun`.
    """
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        with fixture as value:
            result = run_scenario(value)
            result = asyncio.run(result) if inspect.iscoroutine(result) else result
            violations = [result] if result and isinstance(result, str) else list(result or [])
    except VoidRun as error:
        print(f"VOID: {error}")
        sys.exit(3)
    except Exception:
        traceback.print_exc()
        sys.exit(2)
    for violation in violations:
        print(f"VIOLATION: {violation}")
    violations += value.violations if isinstance(value, Deployment) else []
    print(f"violations: {len(violations)}")
    sys.exit(1 if violations else 0)
