# Prometheus alert rules for the scrape job "livetier". docs/runbook.md gives the response to each.
groups:
  - name: livetier
    interval: 5s
    rules:
      - alert: LivetierCorruptStoredPart
        expr: increase(livetier_origin_corrupt_parts_total[10m]) > 0
        labels: { severity: warning, promise: P1 }
        annotations:
          summary: A stored part failed its checksum. Check the disk.

      - alert: LivetierCorruptTransfer
        expr: increase(livetier_relay_corrupt_fills_total[10m]) > 0
        labels: { severity: warning, promise: P1 }
        annotations:
          summary: A part arrived with a wrong length or checksum.

      - alert: LivetierPlaybackRefused
        expr: sum without (reason) (rate(livetier_edge_refusals_total{reason=~"stale|upstream_unavailable"}[1m])) > 1
        for: 30s
        labels: { severity: critical, promise: P2 }
        annotations:
          summary: The edge refuses requests because it cannot keep continuity.

      - alert: LivetierStaleTimeline
        expr: livetier_relay_fresh == 0
        for: 10s
        labels: { severity: critical, promise: P3 }
        annotations:
          summary: The node cannot confirm that it is at the live edge.

      - alert: LivetierNoLeader
        expr: livetier_origin_has_leader == 0
        for: 10s
        labels: { severity: critical, promise: P4 }
        annotations:
          summary: The origin is not part of a quorum.

      - alert: LivetierRepairBacklog
        expr: livetier_origin_missing_parts > 0
        for: 5m
        labels: { severity: warning, promise: P4 }
        annotations:
          summary: Some parts have fewer than three copies. Stop no other origin.

      - alert: LivetierLostParts
        expr: livetier_origin_lost_parts > 0
        labels: { severity: critical, promise: P4 }
        annotations:
          summary: No origin has the bytes of some acknowledged parts.

      - alert: LivetierOriginWriteErrors
        expr: increase(livetier_origin_write_errors_total[5m]) > 0
        labels: { severity: critical, promise: P4 }
        annotations:
          summary: The origin's disk is full or failing.

      - alert: LivetierShieldDiskErrors
        expr: increase(livetier_shield_disk_errors_total[5m]) > 0
        labels: { severity: warning, promise: P5 }
        annotations:
          summary: The shield's disk is full or failing, so it may fetch a part twice.

      - alert: LivetierShieldShedding
        expr: rate(livetier_shield_shed_requests_total[1m]) > 1
        for: 1m
        labels: { severity: warning, promise: P5 }
        annotations:
          summary: The shield is overloaded and refuses fetches.

      - alert: LivetierSlowAcknowledgements
        expr: rate(livetier_origin_acknowledgement_seconds_sum[1m]) / rate(livetier_origin_acknowledgement_seconds_count[1m]) > 0.25
        for: 30s
        labels: { severity: warning, promise: D3 }
        annotations:
          summary: The mean acknowledgement of a part takes over 250 ms.

      - alert: LivetierEdgeQueueing
        expr: livetier_edge_queue_delay_seconds > 0.3
        for: 30s
        labels: { severity: warning, promise: D3 }
        annotations:
          summary: Ready responses wait over 300 ms on the edge.

      - alert: LivetierEdgeFull
        expr: rate(livetier_edge_refused_connections_total[1m]) + ignoring (reason) rate(livetier_edge_refusals_total{reason="overloaded"}[1m]) > 1
        for: 30s
        labels: { severity: warning, promise: D4 }
        annotations:
          summary: The edge refuses new viewers.

      - alert: LivetierNodeDown
        expr: up{job="livetier"} == 0
        for: 15s
        labels: { severity: critical, promise: D5 }
        annotations:
          summary: The node does not answer.

      - alert: LivetierNodeNotReady
        expr: livetier_ready == 0
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: The node runs but is not ready.

      - alert: LivetierNodeWarning
        expr: livetier_warnings > 0
        for: 30s
        labels: { severity: warning }
        annotations:
          summary: The node reports a problem. Run livetier status.

      - alert: LivetierStreamStopped
        expr: max by (stream) (livetier_stream_stopped and on (instance) livetier_origin_has_leader == 1) == 1
        labels: { severity: critical }
        annotations:
          summary: A live stream gets no parts. Restart its encoder, or end the stream.

      - alert: LivetierRedundancyLost
        expr: >-
          max by (stream) (livetier_stream_gateways and on (instance) livetier_origin_has_leader == 1) == 1
          and on (stream) max by (stream) (max_over_time(livetier_stream_gateways[1h])) > 1
        for: 30s
        labels: { severity: warning }
        annotations:
          summary: A live stream has lost its second encoder or gateway within the last hour. Restart it.

      - alert: LivetierEncoderRejected
        expr: livetier_rejected_encoders > 0
        labels: { severity: critical }
        annotations:
          summary: An encoder is being rejected. Run livetier status for the cause.

      - alert: LivetierGatewaySpooling
        expr: increase(livetier_gateway_failures_total{reason=~"origin_unavailable|stalled"}[1m]) > 0
        labels: { severity: critical }
        annotations:
          summary: A gateway cannot publish, and spools its encoders' media. Leave the encoders running.

      - alert: LivetierCertificateExpiring
        expr: livetier_certificate_expiry_timestamp_seconds - time() < 21 * 86400
        labels: { severity: warning }
        annotations:
          summary: A certificate expires within 21 days.
