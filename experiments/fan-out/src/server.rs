//! Holds each request for `/N` until object N is published again.

use std::time::Duration;

use bytes::Bytes;
use livetier_http::{
    Chunk, ConnectionInfo, Handler, Request, RequestId, Responder, ResponseHead, StatusCode,
};
use rustix::time::{ClockId, clock_gettime};

const VIDEO_KBPS: [f64; 6] = [400.0, 800.0, 1600.0, 3000.0, 5000.0, 8000.0];
pub const AUDIO: usize = 6;
pub const PLAYLIST: usize = 7;

pub struct FanOut {
    waiters: [Vec<RequestId>; 8],
    size_scale: f64,
}

pub enum Message {
    Publish { is_key_frame: bool },
    ReadCpuTime(std::sync::mpsc::Sender<Duration>),
}

impl FanOut {
    pub fn new(size_scale: f64) -> Self {
        Self {
            waiters: Default::default(),
            size_scale,
        }
    }

    fn publish_objects(&mut self, is_key_frame: bool, responder: &mut dyn Responder) {
        for (object, waiters) in self.waiters.iter_mut().enumerate() {
            let bytes_per_kbps = self.size_scale * 1000.0 / 8.0 / 3.0;
            let length = match object {
                PLAYLIST => 600.0,
                AUDIO => 128.0 * bytes_per_kbps,
                _ => VIDEO_KBPS[object] * bytes_per_kbps * if is_key_frame { 2.0 } else { 0.8 },
            };
            let headers = [
                ("content-type", "video/mp4"),
                ("cache-control", "public, max-age=7200, immutable"),
                ("access-control-allow-origin", "*"),
            ];
            let headers =
                headers.map(|(name, value)| (name.parse().unwrap(), value.parse().unwrap()));
            let head = ResponseHead::new(StatusCode::OK, headers, Some(length as u64));
            let body = [Chunk::from(Bytes::from(vec![1; length as usize]))];
            for id in waiters.drain(..) {
                responder.respond(id, &head, &body);
            }
        }
    }
}

impl Handler for FanOut {
    type Message = Message;
    type Connection = ();

    fn open_connection(&mut self, _: &ConnectionInfo) {}

    fn handle_request(&mut self, (): &mut (), request: &Request<'_>, _: &mut dyn Responder) {
        self.waiters[request.path[1..].parse::<usize>().unwrap()].push(request.id);
    }

    fn handle_message(&mut self, message: Message, responder: &mut dyn Responder) {
        match message {
            Message::Publish { is_key_frame } => self.publish_objects(is_key_frame, responder),
            Message::ReadCpuTime(sender) => sender
                .send(clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap())
                .unwrap(),
        }
    }
}
