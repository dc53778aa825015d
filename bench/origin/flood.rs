//! The memory of an origin whose listeners are full of uploads.

use crate::{
    Client,
    fixture::{NAMES, Origins},
    print_distribution, print_peak_memory,
};

pub async fn measure_floods() {
    livetier_node::raise_open_file_limit().unwrap();
    for (connection_count, stream_count) in [(2000, None), (2000, Some(1)), (100, Some(20))] {
        let origins = Origins::create(Default::default()).start_nodes().await;
        let mut client = Client {
            origins: &origins,
            part_count: 0,
        };
        let flood = origins.flood_with_uploads(NAMES[0], connection_count, stream_count);
        print_distribution(
            &format!(
                "through the peers, beside {connection_count} connections with {stream_count:?} HTTP/2 streams"
            ),
            client.upload_during(&NAMES[1..], flood).await,
        );
        print_peak_memory(&origins);
    }
}
