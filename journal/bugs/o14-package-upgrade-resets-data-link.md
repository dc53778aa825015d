# O14: an upgrade reset the data link

**Found by:** A model tester of the operator's tools.

**How it showed:** `/etc/livetier/data` pointed to `/var/lib/livetier` again, so nodes would start empty.

**Cause:** The link was a file of the package.

**Fix:** The package has a directory there, and dpkg keeps a link in place of a directory. The first installation
replaces the empty directory with the default link.

**Failed or rejected:** Leaving the path out of the package would make dpkg delete the link of 0.1.0 as obsolete.

**Cost:** None found.

**Test:** `test_package_upgrade` in `scripts/test-packages`; `package_upgrade_resets_data_link.py`.

**Found in the first fix, by a model tester:** A removal, or an upgrade with the media disk unmounted, still lost the
link. `prerm` now saves it, and `postinst` restores it (`package_reinstall_resets_data_link.py`).

**That script kept failing,** because it only unpacked the package, and so ran neither maintainer script. It now runs them
in a chroot, and passes without a further change. It also checks that the directory that replaces the link until then
belongs to root, so that no node starts empty in it. The package of 0.1.0 does not save the link, so its upgrade needs the
media disk mounted.
