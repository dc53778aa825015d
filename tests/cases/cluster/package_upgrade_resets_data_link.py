"""A package upgrade after the operator has pointed /etc/livetier/data at a media disk.

Promise: OP-6 and OP-15. An upgrade keeps the configuration, and the stored streams survive it.
Trigger: /etc/livetier/data, which the package creates as a link to /var/lib/livetier, is changed to link to
another disk. The package is unpacked again, as an upgrade does. `--control` leaves the upgrade out.
Expected: the link still leads to the media. Otherwise the three origins, which CHANGELOG.md says to restart
together, form a new and empty cluster.
The package is only unpacked, below a temporary root, and no maintainer script runs. Run it from the
project's root, as root.
"""

from operator_support import *


def find_violations(deployment: Deployment) -> list[str]:
    package = subprocess.run(
        ["scripts/build-deb", BINARY, deployment.directory], check=True, capture_output=True, text=True
    ).stdout.strip()
    control_names = subprocess.run(
        f"dpkg-deb --ctrl-tarfile '{package}' | tar t", shell=True, check=True, capture_output=True, text=True
    ).stdout
    require_condition(
        "preinst" not in control_names and "postrm" not in control_names, "unpacking would run a maintainer script"
    )
    root = deployment.directory / "root"
    for name in ("var/lib/dpkg/info", "var/lib/dpkg/updates", "var/lib/livetier", "media-disk"):
        (root / name).mkdir(parents=True)
    (root / "var/lib/dpkg/status").touch()

    def unpack_package() -> None:
        subprocess.run(
            ["dpkg", f"--root={root}", f"--log={root}/dpkg.log", "--force-depends", "--unpack", package],
            check=True,
            capture_output=True,
        )

    unpack_package()
    link = root / "etc/livetier/data"
    link.parent.mkdir(parents=True, exist_ok=True)
    link.rmdir() if link.is_dir() and not link.is_symlink() else link.unlink(missing_ok=True)
    link.symlink_to(root / "media-disk")
    if not IS_CONTROL:
        unpack_package()
    target = os.readlink(link)
    return [f"the upgrade changed /etc/livetier/data from the media disk to {target}"] * (
        target != str(root / "media-disk")
    )


run_case(find_violations)
