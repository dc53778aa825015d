//! Deliberately faulty shields and edges behind real taps, judged by the real checker.

use std::time::Duration;

use bytes::Bytes;
use h2::{client::SendRequest, server::SendResponse};
use http::{Request, Response};
use livetier_checker::{Evidence, Report, report::Status};
use livetier_cluster::{Topology, testing::TestCluster};
use livetier_harness::{
    Recorder,
    link::{Keyring, Link, Tap},
};
use livetier_history::Predicate;
use livetier_node::{Role, tls::NodeTls};
use livetier_synthetic::{
    StreamRecord, TrackRecord, Upload, UploadEvent, UploadRecorder, get_unix_time_us,
};
use tokio::{
    net::{TcpListener, TcpStream},
    sync::mpsc,
    time::sleep,
};

const EPOCH: &str = "00000000000000ab";

/// Taps between nodes that the test itself plays.
struct TappedCluster {
    cluster: TestCluster,
    recorder: Recorder,
    links: Vec<Link>,
}

/// Both ends of one tapped HTTP/2 connection.
struct Connection {
    sender: SendRequest<Bytes>,
    requests: mpsc::UnboundedReceiver<SendResponse<Bytes>>,
}

/// A fetch that has reached the server.
struct Fetch {
    responder: SendResponse<Bytes>,
    response: h2::client::ResponseFuture,
}

/// A response whose first body byte has reached the client.
struct Body(h2::SendStream<Bytes>, h2::RecvStream);

impl TappedCluster {
    fn new() -> Self {
        let cluster = TestCluster::create("", Topology::new(2, 2), |_| {});
        let uploads = UploadRecorder::create(cluster.directory()).unwrap();
        let tracks = vec![TrackRecord::default()];
        let stream = StreamRecord {
            window_s: 7200,
            tracks,
            ..StreamRecord::default()
        };
        let upload = Upload {
            first_byte_us: get_unix_time_us(),
            status: Some(201),
            reply_us: Some(get_unix_time_us()),
            location: Some(format!("/live/final/{EPOCH}/v0/p0.m4s")),
            ..Upload::default()
        };
        uploads.append_event(&UploadEvent::Stream(stream)).unwrap();
        uploads.append_event(&UploadEvent::Upload(upload)).unwrap();
        Self {
            recorder: Recorder::create(cluster.directory(), "tap").unwrap(),
            cluster,
            links: Vec::new(),
        }
    }

    async fn connect_nodes(&mut self, client: &str, server: &str) -> Connection {
        let (config, identity) = (self.cluster.config(), self.cluster.node(server).identity());
        let [client_tls, server_tls] =
            [client, server].map(|name| NodeTls::load(config, self.cluster.node(name)).unwrap());
        let keyring = Keyring::load(config, config.nodes.iter()).unwrap();
        let tap = Tap {
            server: identity.clone(),
            keyring,
            recorder: self.recorder.clone(),
        };
        let any_port = "127.0.0.1:0".parse().unwrap();
        let listener = TcpListener::bind(any_port).await.unwrap();
        let link = Link::start(
            any_port,
            listener.local_addr().unwrap(),
            Duration::ZERO,
            Some(tap),
        )
        .unwrap();
        let (request_sender, requests) = mpsc::unbounded_channel();
        tokio::spawn(async move {
            let socket = listener.accept().await?.0;
            let (stream, _) = server_tls
                .accept_peer(socket, &[Role::Shield, Role::Edge])
                .await?;
            let mut connection = h2::server::handshake(stream).await?;
            while let Some(request) = connection.accept().await {
                request_sender.send(request?.1)?;
            }
            anyhow::Ok(())
        });
        let socket = TcpStream::connect(link.address()).await.unwrap();
        let stream = client_tls.connect_peer(socket, &identity).await.unwrap();
        let (sender, connection) = h2::client::handshake(stream).await.unwrap();
        tokio::spawn(connection);
        self.links.push(link);
        Connection { sender, requests }
    }

    async fn get_status(self, predicate: Predicate) -> Status {
        futures::future::join_all(self.links.into_iter().map(Link::stop)).await;
        self.recorder.flush().await.unwrap();
        let nodes = livetier_harness::scenario::Topology::default().list_nodes();
        let run = toml::to_string(&livetier_checker::run::Run {
            nodes,
            ..Default::default()
        })
        .unwrap();
        std::fs::write(self.cluster.directory().join("run.toml"), run).unwrap();
        let report = Report::from_evidence(
            &Evidence::read_directory(self.cluster.directory(), None).unwrap(),
        );
        println!("{report}");
        report
            .promises
            .iter()
            .find(|promise| promise.id == predicate)
            .unwrap()
            .status
    }
}

impl Connection {
    async fn send_fetch(&mut self) -> Fetch {
        self.send_request("0?offset=0&priority=live").await
    }

    async fn send_request(&mut self, target: &str) -> Fetch {
        let request = Request::get(format!("https://node/v1/parts/{EPOCH}/0/{target}"));
        let (response, _) = self
            .sender
            .send_request(request.body(()).unwrap(), true)
            .unwrap();
        Fetch {
            responder: self.requests.recv().await.unwrap(),
            response,
        }
    }

    async fn transfer_part(&mut self) {
        self.send_fetch()
            .await
            .start_body()
            .await
            .finish_body()
            .await;
    }
}

impl Fetch {
    async fn start_body(mut self) -> Body {
        let mut sender = self
            .responder
            .send_response(Response::new(()), false)
            .unwrap();
        sender.send_data("first".into(), false).unwrap();
        let mut receiver = self.response.await.unwrap().into_body();
        assert_eq!(receiver.data().await.unwrap().unwrap(), "first");
        Body(sender, receiver)
    }
}

impl Body {
    async fn finish_body(mut self) {
        self.0.send_data("last".into(), true).unwrap();
        assert_eq!(self.1.data().await.unwrap().unwrap(), "last");
    }
}

#[tokio::test]
async fn shield_that_fetches_a_part_twice_breaks_p5a() {
    for (origins, expected) in [
        (&["origin-1"][..], Status::Passed),
        (&["origin-1", "origin-2"], Status::Failed),
    ] {
        let mut cluster = TappedCluster::new();
        for origin in origins {
            cluster
                .connect_nodes("shield-1", origin)
                .await
                .transfer_part()
                .await;
        }
        assert_eq!(cluster.get_status(Predicate::P5a).await, expected);
    }
}

#[tokio::test]
async fn part_that_is_fetched_again_after_its_segment_breaks_p5a() {
    for (index, expected) in [(1, Status::Failed), (2, Status::Passed)] {
        let mut cluster = TappedCluster::new();
        let mut connection = cluster.connect_nodes("shield-1", "origin-1").await;
        // The response has only the first two parts, in one frame.
        let mut fetch = connection
            .send_request("0?offset=0&priority=rewind&count=3")
            .await;
        let response = Response::builder()
            .header("livetier-parts", "2:a,3:b")
            .body(());
        let mut sender = fetch
            .responder
            .send_response(response.unwrap(), false)
            .unwrap();
        sender.send_data("aabbb".into(), true).unwrap();
        fetch.response.await.unwrap().into_body().data().await;
        let fetch = connection
            .send_request(&format!("{index}?offset=0&priority=rewind"))
            .await;
        fetch.start_body().await.finish_body().await;
        assert_eq!(cluster.get_status(Predicate::P5a).await, expected);
    }
}

#[tokio::test]
async fn edge_that_bypasses_the_shields_breaks_p5a() {
    let mut cluster = TappedCluster::new();
    cluster
        .connect_nodes("edge-1", "origin-1")
        .await
        .transfer_part()
        .await;
    assert_eq!(cluster.get_status(Predicate::P5a).await, Status::Failed);
}

#[tokio::test]
async fn shield_that_queues_a_request_breaks_p5b() {
    let mut cluster = TappedCluster::new();
    let mut connection = cluster.connect_nodes("edge-1", "shield-1").await;
    let fetch = connection.send_fetch().await;
    sleep(Duration::from_millis(1600)).await;
    fetch.start_body().await.finish_body().await;
    assert_eq!(cluster.get_status(Predicate::P5b).await, Status::Failed);
}

#[tokio::test]
async fn edge_that_does_not_collapse_misses_breaks_d1() {
    let mut cluster = TappedCluster::new();
    let mut connection = cluster.connect_nodes("edge-1", "shield-1").await;
    for fetch in [connection.send_fetch().await, connection.send_fetch().await] {
        fetch.start_body().await.finish_body().await;
    }
    assert_eq!(cluster.get_status(Predicate::D1).await, Status::Failed);
}

#[tokio::test]
async fn shield_that_buffers_a_whole_part_breaks_d2() {
    for (is_streaming, expected) in [(true, Status::Passed), (false, Status::Failed)] {
        let mut cluster = TappedCluster::new();
        let mut downstream = cluster.connect_nodes("edge-1", "shield-1").await;
        let mut upstream = cluster.connect_nodes("shield-1", "origin-1").await;
        let waiter = downstream.send_fetch().await;
        let fill = upstream.send_fetch().await.start_body().await;
        sleep(Duration::from_millis(250)).await;
        if is_streaming {
            let body = waiter.start_body().await;
            fill.finish_body().await;
            body.finish_body().await;
        } else {
            fill.finish_body().await;
            waiter.start_body().await.finish_body().await;
        }
        assert_eq!(cluster.get_status(Predicate::D2).await, expected);
    }
}
