# UO7 to UO10: files that an operator had edited defeated access rules, or stopped a gateway

UO7 was found by a model tester of the operator's tools. The others were that tester's leads, which their cases then showed.

| Bug | Cause | Fix |
|---|---|---|
| UO7: a whole token in `edge.revoked_tokens` stayed valid. | The edge looked up only the token without its signature. | It looks up both forms. An entry that is neither, such as `?token=...`, is an error. |
| UO8: a line of 32 or more `#` in `playback.keys` was a key. | The file had no comments, and any long word was a key. | `#` starts a comment, which a rotation keeps. A key without letters or digits is an error. |
| UO9: an unreadable certificate delayed every revocation. | One error ended the whole reload. | The configuration, the identity and the `https` certificate are applied separately. |
| UO10: a `README` in `streams/` or `text/` kept a gateway from starting. | Every entry with a valid name counted as a stream. | Regular files are skipped, and so is macOS's `._NAME` inside a spool. |

Refusing a whole token cannot be exact, because a viewer's identifier may contain dots and look like a signature.

`livetier status` also called every error of a stream's ingest a refusal of its encoder, even a full disk after the encoder had stopped.
It now names the node that has the error.

**Cost.** A key of your own that begins with `#` must be replaced before the upgrade.

**Tests.** These failed before: `token_is_revoked_with_or_without_its_signature`, `errors_name_the_file_the_key_and_the_cause`,
`comment_is_no_key_and_survives_a_rotation`, `unreadable_certificate_delays_no_revocation`,
`files_of_editors_and_file_managers_are_not_listed` and `storage_error_is_not_described_as_a_refusal`.
