// The reply to `GET /dashboard/report`. See report/mod.rs in the control crate, and status.rs in the node crate.

export interface ClusterReport {
  /** The name of the origin that serves the dashboard. */
  origin: string;
  has_quorum: boolean;
  effective_shares: Record<string, number>;
  warnings: string[];
  viewers: Record<string, Record<string, number>>;
  streams: string[];
  stream_figures: Record<string, { viewers: number; sent_bytes: number; stalls: number }>;
  live_streams: { name: string; idle_ms: number; max_idle_ms: number; has_parts: boolean }[];
  outages: string[];
  steering: {
    weights: Record<string, number>;
    shares: Record<string, number>;
    drained: string[];
  } | null;
  nodes: NodeReport[];
}

export interface NodeReport {
  name: string;
  role: "origin" | "shield" | "edge" | "gateway";
  region: string;
  provider: string | null;
  url: string | null;
  http_url: string | null;
  admin_url: string;
  health: "ready" | "drained" | "unready" | "unreachable";
  problems: string[];
  status: NodeStatus | null;
  /** Computed in the browser from two consecutive reports. */
  rates?: Rates;
}

export interface NodeStatus {
  version: string;
  pid: number;
  uptime_ms: number;
  sequence: number | null;
  lag_ms: number | null;
  viewers: number | null;
  viewer_limit: number | null;
  shed_viewers: number | null;
  utilization_percent: number | null;
  requests: number;
  shed_requests: number;
  sent_bytes: number;
  cache: { hits: number; collapsed: number; fills: number; used_bytes: number } | null;
  upstreams: { name: string; healthy: boolean; active: boolean; round_trip_ms: number | null }[];
  replication: {
    state: string;
    missing_parts: number;
    repaired_parts: number;
    stored_bytes: number;
  } | null;
  encoders: {
    stream: string;
    idle_ms: number | null;
    has_stopped?: boolean;
    is_standby?: boolean;
    pending_parts: number;
    rejected_requests: number;
    last_error: string | null;
  }[];
}

/** Increases per second. */
export type Rates = Record<
  "requests" | "shed" | "shedViewers" | "sentBytes" | "hits" | "collapsed" | "fills",
  number
>;
