# Each input is healthy for 5 minutes and faulty afterwards.
# Run with: promtool test rules alerts.test.yml
rule_files: [alerts.yml]
evaluation_interval: 5s
tests:
  - interval: 10s
    input_series:
      - { series: 'livetier_origin_corrupt_parts_total', values: 0x30 0+100x60 }
    promql_expr_test:
      - { expr: ALERTS, eval_time: 5m, exp_samples: [] }
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 14m
        exp_samples: [{ labels: '{alertname="LivetierCorruptStoredPart"}', value: 1 }]

  - interval: 10s
    input_series:
      - { series: 'livetier_relay_corrupt_fills_total', values: 0x30 0+100x60 }
    promql_expr_test:
      - { expr: ALERTS, eval_time: 5m, exp_samples: [] }
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 14m
        exp_samples: [{ labels: '{alertname="LivetierCorruptTransfer"}', value: 1 }]

  - interval: 10s
    input_series:
      - { series: 'livetier_edge_refusals_total{reason="stale"}', values: 0x30 0+100x60 }
    promql_expr_test:
      - { expr: ALERTS, eval_time: 5m, exp_samples: [] }
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 14m
        exp_samples: [{ labels: '{alertname="LivetierPlaybackRefused"}', value: 1 }]

  - interval: 10s
    input_series:
      - { series: 'livetier_relay_fresh', values: 1x30 0x60 }
    promql_expr_test:
      - { expr: ALERTS, eval_time: 5m, exp_samples: [] }
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 14m
        exp_samples: [{ labels: '{alertname="LivetierStaleTimeline"}', value: 1 }]

  - interval: 10s
    input_series:
      - { series: 'livetier_origin_has_leader', values: 1x30 0x60 }
    promql_expr_test:
      - { expr: ALERTS, eval_time: 5m, exp_samples: [] }
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 14m
        exp_samples: [{ labels: '{alertname="LivetierNoLeader"}', value: 1 }]

  - interval: 10s
    input_series:
      - { series: 'livetier_origin_missing_parts', values: 0x30 1x60 }
    promql_expr_test:
      - { expr: ALERTS, eval_time: 5m, exp_samples: [] }
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 14m
        exp_samples: [{ labels: '{alertname="LivetierRepairBacklog"}', value: 1 }]

  - interval: 10s
    input_series:
      - { series: 'livetier_origin_lost_parts', values: 0x30 1x60 }
    promql_expr_test:
      - { expr: ALERTS, eval_time: 5m, exp_samples: [] }
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 14m
        exp_samples: [{ labels: '{alertname="LivetierLostParts"}', value: 1 }]

  - interval: 10s
    input_series:
      - { series: 'livetier_origin_write_errors_total', values: 0x30 0+100x60 }
    promql_expr_test:
      - { expr: ALERTS, eval_time: 5m, exp_samples: [] }
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 14m
        exp_samples: [{ labels: '{alertname="LivetierOriginWriteErrors"}', value: 1 }]

  - interval: 10s
    input_series:
      - { series: 'livetier_shield_disk_errors_total', values: 0x30 0+100x60 }
    promql_expr_test:
      - { expr: ALERTS, eval_time: 5m, exp_samples: [] }
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 14m
        exp_samples: [{ labels: '{alertname="LivetierShieldDiskErrors"}', value: 1 }]

  - interval: 10s
    input_series:
      - { series: 'livetier_shield_shed_requests_total', values: 0x30 0+100x60 }
    promql_expr_test:
      - { expr: ALERTS, eval_time: 5m, exp_samples: [] }
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 14m
        exp_samples: [{ labels: '{alertname="LivetierShieldShedding"}', value: 1 }]

  - interval: 10s
    input_series:
      - { series: 'livetier_origin_acknowledgement_seconds_sum', values: 0+1x30 30+100x60 }
      - { series: 'livetier_origin_acknowledgement_seconds_count', values: 0+200x91 }
    promql_expr_test:
      - { expr: ALERTS, eval_time: 5m, exp_samples: [] }
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 14m
        exp_samples: [{ labels: '{alertname="LivetierSlowAcknowledgements"}', value: 1 }]

  - interval: 10s
    input_series:
      - { series: 'livetier_edge_queue_delay_seconds', values: 0.1x30 0.5x60 }
    promql_expr_test:
      - { expr: ALERTS, eval_time: 5m, exp_samples: [] }
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 14m
        exp_samples: [{ labels: '{alertname="LivetierEdgeQueueing"}', value: 1 }]

  - interval: 10s
    input_series:
      - { series: 'livetier_edge_refused_connections_total', values: 0x91 }
      - { series: 'livetier_edge_refusals_total{reason="overloaded"}', values: 0x30 0+100x60 }
    promql_expr_test:
      - { expr: ALERTS, eval_time: 5m, exp_samples: [] }
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 14m
        exp_samples: [{ labels: '{alertname="LivetierEdgeFull"}', value: 1 }]

  - interval: 10s
    input_series:
      - { series: 'up{job="livetier"}', values: 1x30 0x60 }
    promql_expr_test:
      - { expr: ALERTS, eval_time: 5m, exp_samples: [] }
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 14m
        exp_samples: [{ labels: '{alertname="LivetierNodeDown"}', value: 1 }]

  - interval: 10s
    input_series:
      - { series: 'livetier_ready', values: 1x30 0x60 }
    promql_expr_test:
      - { expr: ALERTS, eval_time: 5m, exp_samples: [] }
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 14m
        exp_samples: [{ labels: '{alertname="LivetierNodeNotReady"}', value: 1 }]

  - interval: 10s
    input_series:
      - { series: 'livetier_warnings', values: 0x30 1x60 }
    promql_expr_test:
      - { expr: ALERTS, eval_time: 5m, exp_samples: [] }
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 14m
        exp_samples: [{ labels: '{alertname="LivetierNodeWarning"}', value: 1 }]

  - interval: 10s
    input_series:
      - { series: 'livetier_stream_stopped{instance="a",stream="final"}', values: 0x30 1x60 }
      - { series: 'livetier_stream_stopped{instance="b",stream="final"}', values: 0x30 1x60 }
      - { series: 'livetier_origin_has_leader{instance="a"}', values: 1x91 }
      - { series: 'livetier_origin_has_leader{instance="b"}', values: 1x91 }
    promql_expr_test:
      - { expr: ALERTS, eval_time: 5m, exp_samples: [] }
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 14m
        exp_samples: [{ labels: '{alertname="LivetierStreamStopped"}', value: 1 }]

  - interval: 10s
    input_series:
      - { series: 'livetier_stream_gateways{instance="a",stream="final"}', values: 2x30 1x60 }
      - { series: 'livetier_stream_gateways{instance="a",stream="single"}', values: 1x91 }
      - { series: 'livetier_origin_has_leader{instance="a"}', values: 1x91 }
    promql_expr_test:
      - { expr: ALERTS, eval_time: 5m, exp_samples: [] }
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 14m
        exp_samples: [{ labels: '{alertname="LivetierRedundancyLost"}', value: 1 }]

  - interval: 10s
    input_series:
      - { series: 'livetier_rejected_encoders', values: 0x30 1x60 }
    promql_expr_test:
      - { expr: ALERTS, eval_time: 5m, exp_samples: [] }
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 14m
        exp_samples: [{ labels: '{alertname="LivetierEncoderRejected"}', value: 1 }]

  - interval: 10s
    input_series:
      - { series: 'livetier_gateway_failures_total{reason="stalled"}', values: 0x30 1+10x60 }
    promql_expr_test:
      - { expr: ALERTS, eval_time: 5m, exp_samples: [] }
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 14m
        exp_samples: [{ labels: '{alertname="LivetierGatewaySpooling"}', value: 1 }]

  - interval: 10s
    input_series:
      - { series: 'livetier_certificate_expiry_timestamp_seconds', values: 1815000x91 }
    promql_expr_test:
      - { expr: ALERTS, eval_time: 5m, exp_samples: [] }
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 14m
        exp_samples: [{ labels: '{alertname="LivetierCertificateExpiring"}', value: 1 }]
