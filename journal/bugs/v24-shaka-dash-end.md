# V24: Shaka never ended on DASH

**Found by** a model tester of the clients, as a lead.

**Symptom.** A live Shaka showed the last frame and buffered for ever, in 3 of 3 players. One that opened the ended stream ended.

**Cause.** When a live manifest turns static, `DashParser.parsePeriods_` takes its times as relative to the seek range, and adds
that range's start to the duration. Our times count from 1970, so the duration doubled.

**Fix.** Shaka does not do that if a dynamic manifest has already given it a duration. dash.js must not get such a manifest
(`v12-dash-js-end.md`), and their requests look alike. So the first manifest after the end has two `Location` elements. dash.js
disregards namespaces and takes the first, an extension, which leads to the static manifest. The standard one adds `duration=true`,
which gets a dynamic manifest with the duration first.

**Other options.** A static manifest from time 0 would move a viewer by every outage in the window, because it has none. A duration
far beyond the end would suit both players, but is false. Neither was built.

**Cost.** One more reload for clients other than dash.js.

**A second cause.** The duration was that of the longest track. Shaka ends a track only once its last loaded segment reaches the duration, and it
had loaded the video's before it knew the end. So with audio that was 16 ms longer it never ended, in 4 of 4 runs of `clips.spec.ts`. A viewer who
has played the stream live now gets the end of the shorter kind, if the two are within 0.25 s.

**Test.** `standard_location_gets_the_duration_before_the_manifest_turns_static` and `tests/cases/run V24`.
