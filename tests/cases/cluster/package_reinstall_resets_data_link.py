"""The package loses the operator's link /etc/livetier/data in two cases.

Usage: package_reinstall_resets_data_link.py [{remove,unmounted}] [--control]
Promise: OP-6. Removal keeps the configuration, and an upgrade keeps a link that the operator changed.
Trigger: the link leads to a media disk. `remove` removes the package and unpacks it again. `unmounted` upgrades it
while the target of the link does not exist.
Expected: the link still leads to the media disk. --control upgrades while the target exists.
The package is only unpacked, below a temporary root, and no maintainer script runs. Run it from the project's root, as root.
"""

from operator_support import *


def find_violations(deployment: Deployment) -> list[str]:
    def run_program(*command) -> str:
        return subprocess.run(command, check=True, capture_output=True, text=True).stdout.strip()

    package = run_program("scripts/build-deb", BINARY, deployment.directory)
    description = run_program("dpkg-deb", "--info", package)
    require_condition("preinst" not in description and "postrm" not in description, "a maintainer script would run")
    root = deployment.directory / "root"
    for name in ("var/lib/dpkg/info", "var/lib/dpkg/updates", "var/lib/livetier", "media-disk/livetier/origin-1"):
        (root / name).mkdir(parents=True)
    (root / "var/lib/dpkg/status").touch()
    dpkg = ["dpkg", f"--root={root}", f"--log={root}/dpkg.log", "--force-depends"]
    run_program(*dpkg, "--unpack", package)
    link, target = root / "etc/livetier/data", "../../media-disk/livetier"
    link.parent.mkdir(parents=True, exist_ok=True)
    (link.parent / "livetier.toml").touch()
    link.rmdir() if link.is_dir() and not link.is_symlink() else link.unlink(missing_ok=True)
    link.symlink_to(target)
    if not IS_CONTROL and "unmounted" in sys.argv:
        (root / "media-disk").rename(root / "unmounted-disk")
    elif not IS_CONTROL:
        run_program(*dpkg, "--remove", "livetier")
    run_program(*dpkg, "--unpack", package)
    actual = os.readlink(link) if link.is_symlink() else "an empty directory" if link.is_dir() else "missing"
    return [f"/etc/livetier/data is {actual}, expected a link to {target}"] * (actual != target)


run_case(find_violations)
