//! A proxy that makes both ends of a connection select protocol version 3.

use std::sync::Arc;

use bytes::Bytes;
use h2::{RecvStream, SendStream, client::SendRequest, server::SendResponse};
use http::{Request, Response};
use livetier_relay::{RelayOptions, Transport};

/// Puts the proxy before the first `upstream_count` upstreams of `options`.
pub fn limit_to_version_3(mut options: RelayOptions, upstream_count: usize) -> RelayOptions {
    let upstreams = options.upstreams.iter().take(upstream_count);
    let names = Vec::from_iter(upstreams.map(|upstream| upstream.name.clone()));
    let connector = options.connector;
    options.connector = Arc::new(move |name| {
        let (is_old, connection) = (names.contains(&name), connector(name));
        Box::pin(async move {
            let server = connection.await?;
            if !is_old {
                return Ok(server);
            }
            let (near, far) = tokio::io::duplex(1 << 20);
            tokio::spawn(forward_connection(Box::new(far), server));
            Ok(Box::new(near) as Box<dyn Transport>)
        })
    });
    options
}

async fn forward_connection(
    client: Box<dyn Transport>,
    server: Box<dyn Transport>,
) -> Result<(), h2::Error> {
    let mut requests = h2::server::handshake(client).await?;
    let (sender, connection) = h2::client::handshake(server).await?;
    let accept_requests = async {
        while let Some((request, responder)) = requests.accept().await.transpose()? {
            tokio::spawn(forward_request(request, responder, sender.clone()));
        }
        Ok(())
    };
    tokio::select! {
        result = connection => result,
        result = accept_requests => result,
    }
}

async fn forward_request(
    request: Request<RecvStream>,
    mut responder: SendResponse<Bytes>,
    sender: SendRequest<Bytes>,
) -> Result<(), h2::Error> {
    let (mut head, body) = request.into_parts();
    head.headers.insert("livetier-protocol", 3.into());
    let request = Request::from_parts(head, ());
    let (response, stream) = sender.ready().await?.send_request(request, false)?;
    tokio::spawn(forward_body(body, stream));
    let (head, body) = response.await?.into_parts();
    let stream = responder.send_response(Response::from_parts(head, ()), false)?;
    forward_body(body, stream).await
}

async fn forward_body(
    mut body: RecvStream,
    mut stream: SendStream<Bytes>,
) -> Result<(), h2::Error> {
    while let Some(chunk) = body.data().await.transpose()? {
        body.flow_control().release_capacity(chunk.len())?;
        stream.send_data(chunk, false)?;
    }
    stream.send_data(Bytes::new(), true)
}
