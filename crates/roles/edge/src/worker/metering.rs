//! Attributes each connection's bytes and reported stalls to the stream of its latest request. The
//! responses that are still unsent at a change keep their stream and their viewer.
//! See `journal/stream-figures.md`.

use std::{
    cell::Cell,
    collections::HashMap,
    rc::Rc,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
    time::{Duration, Instant},
};

use livetier_http::{Request, RequestId, Responder};
use livetier_node::status::NodeStatus;
use livetier_timeline::Epoch;
use parking_lot::Mutex;

use super::{Connection, Shared, Worker};
use crate::{
    route::{Resource, Route, decode_cmcd},
    usage::{Usage, UsageKey, UsageLedger},
};

/// An open connection adds its usage to the ledger this often.
const ACCOUNT_INTERVAL: Duration = Duration::from_secs(10);
/// dash.js reports one stall for its audio and for its video.
const MIN_STALL_INTERVAL_S: u64 = 2;

/// The usage of all threads since the start, by the name of a stream that exists.
#[derive(Default)]
pub struct StreamTotals(Mutex<HashMap<Arc<str>, Usage>>);

/// One thread's usage that is not in the [`StreamTotals`] yet.
#[derive(Default)]
pub struct StreamCounters(HashMap<Arc<str>, Rc<StreamCounter>>);

struct StreamCounter {
    name: Arc<str>,
    usage: Cell<Usage>,
}

/// Where a connection's usage counts.
pub struct Meter {
    epoch: Epoch,
    counter: Rc<StreamCounter>,
    /// Present if `edge.usage_log` is set.
    account: Option<Box<Account>>,
    /// In Unix seconds.
    stalled_at_s: u64,
    /// The connection's earlier meters, each with the bytes of its responses that it has not counted yet.
    earlier: Vec<(Meter, Arc<AtomicU64>)>,
}

/// A viewer's usage on one connection that is not in the ledger yet. Dropping it adds that.
struct Account {
    ledger: Arc<UsageLedger>,
    key: UsageKey,
    usage: Usage,
    due_at: Instant,
}

impl Shared {
    pub fn fill_stream_figures(&self, status: &mut NodeStatus) {
        status
            .warnings
            .extend(self.usage_ledger.warning.lock().clone());
        let streams = &mut status.stream_figures;
        for (name, usage) in &*self.stream_totals.0.lock() {
            let figures = streams.entry(name.to_string()).or_default();
            (figures.sent_bytes, figures.stalls) = (usage.sent_bytes, usage.stall_count);
        }
        for (name, viewer_count) in self.audience.count_stream_viewers() {
            streams.entry(name.to_string()).or_default().viewers = viewer_count.into();
        }
    }

    /// Forgets the totals of the streams that no longer exist.
    pub fn remove_deleted_streams(&self) {
        self.relay.read_timeline(|_, timeline| {
            (self.stream_totals.0.lock()).retain(|name, _| timeline.find_epoch(name).is_some());
        });
    }
}

impl Worker {
    /// Call it for each authorized request for a stream.
    #[inline]
    pub(super) fn meter_request(
        &mut self,
        connection: &mut Connection,
        request: &Request,
        route: &Route,
        responder: &mut dyn Responder,
    ) {
        let is_metered = matches!((route.resource, &connection.meter),
            (Resource::Track { epoch, .. }, Some(meter)) if meter.epoch == epoch);
        if !is_metered {
            self.select_stream(connection, route, request.id, responder);
        }
        if self.environment.config.edge.usage_log {
            self.select_account(connection, request.id, responder);
        }
        if request.query.contains("bs") || request.cmcd_headers.contains("bs") {
            self.record_stall(connection, request);
        }
    }

    /// Only a stream that exists gets a counter, so viewers cannot add labels.
    fn select_stream(
        &mut self,
        connection: &mut Connection,
        route: &Route,
        id: RequestId,
        responder: &mut dyn Responder,
    ) {
        let stream = match route.resource {
            Resource::Track { epoch, .. } => self.view.streams.get(&epoch),
            Resource::Document(_) => self.view.find_stream(route.stream_name),
        };
        let stream = stream.map(|stream| (stream.listing.epoch, stream.listing.name.clone()));
        let Some((epoch, name)) = stream.or_else(|| self.tracks.loader.find_stream(route)) else {
            return;
        };
        if (connection.meter.as_ref()).is_none_or(|meter| meter.epoch != epoch) {
            let counter = self.stream_counters.0.entry(name);
            let counter = counter.or_insert_with_key(|name| {
                let (name, usage) = (name.clone(), Cell::default());
                Rc::new(StreamCounter { name, usage })
            });
            let meter = Meter {
                epoch,
                counter: counter.clone(),
                account: None,
                stalled_at_s: 0,
                earlier: Vec::new(),
            };
            match &mut connection.meter {
                Some(current) => current.replace_with(meter, id, responder),
                None => connection.meter = Some(meter),
            }
        }
    }

    fn select_account(
        &self,
        connection: &mut Connection,
        id: RequestId,
        responder: &mut dyn Responder,
    ) {
        let Some(meter) = &mut connection.meter else {
            return;
        };
        let (stream_name, client) = (&meter.counter.name, Some(connection.client));
        let viewer = (connection.grant.as_ref()).and_then(|grant| grant.find_viewer(stream_name));
        let is_current = |account: &Account| {
            account.key.client == client && account.key.viewer.as_deref() == viewer
        };
        if !meter.account.as_deref().is_some_and(is_current) {
            let account = Some(Box::new(Account {
                ledger: self.shared.usage_ledger.clone(),
                key: UsageKey {
                    stream_name: stream_name.clone(),
                    viewer: viewer.map(Arc::from),
                    client,
                },
                usage: Usage::default(),
                due_at: self.timer_fired_at + ACCOUNT_INTERVAL,
            }));
            if meter.account.is_none() {
                meter.account = account;
                return;
            }
            let next = Meter {
                counter: meter.counter.clone(),
                account,
                earlier: Vec::new(),
                ..*meter
            };
            meter.replace_with(next, id, responder);
        }
    }

    /// Counts the `bs` key of CMCD, which a player sends once after its buffer has run empty.
    #[cold]
    fn record_stall(&self, connection: &mut Connection, request: &Request) {
        let now_s = jiff::Timestamp::now().as_second().unsigned_abs();
        if let Some(meter) = &mut connection.meter
            && now_s.abs_diff(meter.stalled_at_s) >= MIN_STALL_INTERVAL_S
            && (decode_cmcd(request).split(',')).any(|field| field.trim() == "bs")
        {
            meter.stalled_at_s = now_s;
            let usage = Usage {
                sent_bytes: 0,
                stall_count: 1,
            };
            meter.add_usage(usage, self.timer_fired_at);
        }
    }
}

impl Meter {
    pub fn get_stream_name(&self) -> &Arc<str> {
        &self.counter.name
    }

    /// Counts bytes that the socket has taken. Those of earlier responses go to their own meters.
    #[inline]
    pub fn add_sent_bytes(&mut self, mut sent_bytes: u64, now: Instant) {
        let to_usage = |sent_bytes| Usage {
            sent_bytes,
            stall_count: 0,
        };
        self.earlier.retain_mut(|(meter, counter)| {
            let share = counter.load(Ordering::Relaxed).min(sent_bytes);
            sent_bytes -= share;
            meter.add_usage(to_usage(share), now);
            counter.fetch_sub(share, Ordering::Relaxed) > share || Arc::strong_count(counter) > 1
        });
        self.add_usage(to_usage(sent_bytes), now);
    }

    /// Makes `next` count the response to `id`, and those that follow it.
    fn replace_with(&mut self, next: Self, id: RequestId, responder: &mut dyn Responder) {
        let mut previous = std::mem::replace(self, next);
        self.earlier = std::mem::take(&mut previous.earlier);
        let counter = Arc::default();
        responder.count_earlier_responses(id, &counter);
        if Arc::strong_count(&counter) > 1 {
            self.earlier.push((previous, counter));
        }
    }

    #[inline]
    fn add_usage(&mut self, usage: Usage, now: Instant) {
        let mut total = self.counter.usage.get();
        total.add(usage);
        self.counter.usage.set(total);
        if let Some(account) = &mut self.account {
            account.usage.add(usage);
            if now >= account.due_at {
                account.due_at = now + ACCOUNT_INTERVAL;
                account.flush_usage();
            }
        }
    }
}

impl StreamCounters {
    /// Moves the usage to `totals`, and forgets the streams without a connection.
    pub fn flush_usage(&mut self, totals: &StreamTotals) {
        self.0.retain(|name, counter| {
            let usage = counter.usage.take();
            if usage != Usage::default() {
                totals.0.lock().entry(name.clone()).or_default().add(usage);
            }
            Rc::strong_count(counter) > 1
        });
    }
}

impl Account {
    fn flush_usage(&mut self) {
        if self.usage != Usage::default() {
            (self.ledger).add_usage(self.key.clone(), std::mem::take(&mut self.usage));
        }
    }
}

impl Drop for Account {
    fn drop(&mut self) {
        self.flush_usage();
    }
}
