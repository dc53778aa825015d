# Audit: a new user

A model that had written none of the code followed the README and docs/. The machine was busy (load
average 30 to 55 on 22 cores), so nothing here is a measurement of speed.

## What was run

The Debian package was installed with `apt` in an overlay of the root file system. The 10 hosts of
`deploy/hosts.example` were network namespaces on a bridge. Each had its own `/etc/livetier` and
`/var/lib/livetier`, and ran the unit's command as the user `livetier`. `cp` stood in for `rsync`.

| Step | Result |
|---|---|
| `up`, and both ffmpeg commands as written | Both streams were created |
| `init`, start in reverse order, `status --check` | 10 of 10 ready |
| ffmpeg over HTTPS, with the right and a wrong authority | Published; refused by ffmpeg |
| Wrong ingest and admin tokens, unknown provider or node, zero weights | Each error names the cause |
| Playback tokens, added while running | 403 without a token, and playback in Chromium with one |
| SIGKILL of both edges of the provider in use | The player moved from `a` to `b` with 0 stalls |
| `replace-origin` to a new namespace | Ready at the first check, 6 s later |
| The README's scenario | Every checked promise passed, but the verdict was `void` (proxies 21 ms late, 97% stall-free). The README now mentions `--light` |
| 109 variants of the host list, configuration, scenario and audience (CRLF, BOM and others) | 80 gave the expected result and 29 were rejected with a cause; none crashed. For the audience, only acceptance was checked |

## Faults found

### Incompatible media got 200

Only the forwarder, after the spool, compared media with the definition. The request handler now does
too, and answers 409.

- Checking only a cached definition would refuse an encoder after the operator had deleted the stream.
  So a mismatch is confirmed on the origins, and matching fragments cost no request.
- Refusing while the origins are down would defeat the spool. After 2 s, the media is spooled unchecked.
- Closing a request ends an ffmpeg that sends one request per track. So only a mismatch in the
  initialization section or the first fragment closes it.

### Another ladder damaged the tracks that did fit

With one more video rendition, ffmpeg's `stream1` changes from audio to video. The unchanged `stream0`
then had a discontinuity every 4 s: `2.00 1.67 DISCONTINUITY 2.00 1.67 DISCONTINUITY`. The codec is
known only in part 0, so the rest of a refused segment was uploaded, got `position_ahead`, and ended
the period. Such parts are now skipped. The same input gives one discontinuity and 8 whole segments.

### A track that restarted alone stayed in gaps

Its timestamps start at 0 again, and the tracks of one HLS discontinuity must share a clock. Only the
last option was built.

| Option | Cost |
|---|---|
| Leave it in gaps | hls.js stalls on the gaps, so viewers wait until someone restarts every encoder |
| Shift it to the nearest segment boundary | Key frames align, but lip sync is off by up to 1 s |
| Shift it by arrival time | Lip sync is off by the difference in encoder delay. Its segments may start up to 1 s from the others' |

The gateway waits 5 s, to tell this from a staggered restart of all tracks. Each side's clock is the
least delay among its recent fragments, because an encoder's first fragments are late. Rejoining needs
one discontinuity: the initialization section may have changed, and the forwarder may have left the
old period.

With one ffmpeg per track, killed after 9 s, audio had 6.0 s of gaps and video 5.4 s (one run each).
hls.js resumed by itself both times, at 5.0 s and 1.8 s of latency. Lip sync was not measured.

The first version was wrong. The segmenter's property test showed that removing the merged session
could let another track join an older one, so that its period went backwards.

### Smaller ones

| Fault | Fix |
|---|---|
| A rendition with another `-g` was cut into segments without key frames, and nothing said so | The failure `missing_key_frame` names the interval to set |
| Without `-g`, video segments lasted 8.3 s but the first audio segments 2 s, so equal numbers were up to 19 s apart | Audio is not cut while the first video segment continues past it |
| After `replace-origin`, `init` with the old host list silently moved the origin back to the lost machine | `init` refuses |
| The line that `replace-origin` printed for the host list lacked the region | It has the region |
| The documented `rsync` loop also copied to removed hosts | It takes the hosts from `init --json` |
| No page said how to reach a remote gateway, or that ffmpeg verifies no certificate by default | docs/encoders.md |
| `scripts/test` could not pass on Debian 12 or Ubuntu 24.04: Playwright 1.66 exits on their Node.js 18 | Playwright 1.61, the last for Node.js 18, and no newer syntax. The browser tests pass on 18.19.0 |
| It enabled and started nginx, Varnish and Prometheus as system services | They are masked during the installation, and disabled afterwards |
| No test had a running node meet another protocol version | Two tests, for the refusing and the refused side. The behaviour was right |

## Not fixed or not tried

- Fragments that keep exceeding the part target by less than a quarter get 200. They are reported, and
  published with discontinuities. Refusing them would leave viewers with no media at all.
- The dashboard's player takes no playback token.
- systemd did not run, so neither the units nor the masking were tried under it. Ubuntu, whose
  Chromium is a snap, was not tried.

## A second look, after 0.1.0

Another model repeated the main steps with release builds of 05e5953 to 9e4a715, on a busy machine. It did not
build, test or install the package, and read the report's text form only.

| Step | Result |
|---|---|
| `up`, the first ffmpeg command as written, and 10 `fleet` viewers | Passed with no stall. In two earlier runs viewers stalled on oversubscribed cores; in the one that logged it, ffmpeg ran at 0.84 times real time. |
| `init` from `deploy/hosts.example`, and each node in its own network namespace | 10 of 10 ready within 4 s, in 3 of 3 runs |
| SIGKILL of provider `a` under 40 steered viewers, then the runbook's `steer` | No failed check in 3 runs, of which one was void. `status` named both edges and the cause. |
| The README's scenario with `--light` | Passed, at a load average of 125 |
| Viewers behind slow links | **Refused by an idle edge**; see [the audit of the promises](audit-promises.md#an-idle-edge-refused-viewers-on-slow-links) |

No command in these pages needed a correction.
