"""Names the cases that `--untimed` leaves out."""

TIMED_MODULES = {"bulk", "fleet", "gateway", "joins", "load", "overload", "upgrade", "upstream"}
# These expect a 503, or need a step to follow another within a few seconds.
TIMED_CASES = {
    "commands.blocked_log_output",
    "commands.gateway_and_dash",
    "commands.publish_and_fleet_through_faults",
    "commands.publish_fleet_and_check",
    "commands.status_steer_and_drain",
    "commands.steering_away_from_failed_provider",
    "playback.cancelled_waiters",
    "playback.growing_segment",
    "playback.hold_timeout",
    "recovery.cold_edge_with_long_history",
    "recovery.failover_without_retries",
    "recovery.no_quorum",
    "recovery.no_shield",
    "storage.equal_bytes_during_reclamation",
    "storage.full_disks",
    "storage.idle_beyond_window",
    "storage.uploads_across_long_pause",
    "timeline.dates",
    "timeline.idle_publisher",
    "timeline.lagging_and_silent_tracks",
    "timeline.short_window",
}


def is_timed(name: str) -> bool:
    return name in TIMED_CASES or name.partition(".")[0] in TIMED_MODULES
