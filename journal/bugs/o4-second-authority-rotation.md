# O4: the second rotation rotated nothing

**Found by:** A model tester of the operator's tools.

**How it showed:** A leaked identity was still accepted after the documented rotation had run a second time.

**Cause:** The steps ran `init` in the `next` directory of the first rotation, whose authority was kept.

**Fix:** The steps remove `next` before and after.

**Cost:** None found.

**Test:** `each_documented_rotation_of_the_authority_invalidates_the_old_identities` runs the document's own lines
twice; `second_authority_rotation.py`.
