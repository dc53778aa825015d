"""The package loses the operator's link /etc/livetier/data in two cases.

Usage: package_reinstall_resets_data_link.py [{remove,unmounted}] [--control]
Promise: OP-6. Removal keeps the configuration, and an upgrade keeps a link that the operator changed.
Trigger: the link leads to a media disk. `remove` removes the package and installs it again. `unmounted` upgrades it
while the target of the link does not exist.
Expected: the link still leads to the media disk. --control upgrades while the target exists.
Before the package is configured, the user `livetier` must not be able to create an empty data_dir there.
The maintainer scripts run in a chroot, below a temporary root. Run it from the project's root, as root.
"""

import re

from operator_support import *


def find_violations(deployment: Deployment) -> list[str]:
    def run_program(*command) -> str:
        return subprocess.run(command, check=True, capture_output=True, text=True).stdout.strip()

    package = run_program("scripts/build-deb", BINARY, deployment.directory)
    root = deployment.directory / "root"
    for name in ("var/lib/dpkg/info", "var/lib/dpkg/updates", "var/lib/livetier", "media-disk/livetier/origin-1"):
        (root / name).mkdir(parents=True)
    (root / "var/lib/dpkg/status").touch()
    dpkg = ["dpkg", f"--root={root}", f"--log={root}/dpkg.log", "--force-depends"]
    for name in ("sh", "cp", "getent", "install", "ln", "ls", "mv", "rm", "rmdir"):
        program = shutil.which(name)
        libraries = {path: path for path in re.findall(r"/\S+", run_program("ldd", program))}
        for source, destination in {program: f"/bin/{name}", **libraries}.items():
            (root / destination[1:]).parent.mkdir(parents=True, exist_ok=True)
            shutil.copy(source, root / destination[1:])
    (root / "etc").mkdir()
    (root / "dev").mkdir()
    (root / "etc/passwd").write_text("root:x:0:0::/:/bin/sh\nlivetier:x:900:900::/:/bin/sh\n")
    (root / "etc/group").write_text("root:x:0:\nlivetier:x:900:\n")
    run_program(*dpkg, "--install", package)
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
    if not link.is_symlink() and link.is_dir() and (link.stat().st_uid != 0 or link.stat().st_mode & 0o022):
        return ["a node can start with an empty data_dir before the package is configured"]
    run_program(*dpkg, "--configure", "livetier")
    actual = os.readlink(link) if link.is_symlink() else "an empty directory" if link.is_dir() else "missing"
    return [f"/etc/livetier/data is {actual}, expected a link to {target}"] * (actual != target)


run_case(find_violations)
